# Clients followed a name to another trace

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** a report made of two runs, and an import that printed another trace's health report, when the name was deleted and used again meanwhile.

**Cause.** `report` downloaded by name, and a retry skipped as many bytes as it had without looking at them. `wait_for_trace` polled by name.

**Fix.** A download goes on only if the new reply begins with the very bytes that were taken, by their hash. That also covers the gateway and a second server that is asked in mid-reply.
`report` asks by the run's id. `import`, `generate`, `record`, `restep`, `snapshot`, `rebuild`, `wait` and `watch` hold the trace's id, and the diagnosis after an import is asked of its run.

**Tests.** `strangers::a_download_never_goes_on_with_another_file` and `strangers::a_wait_for_a_trace_does_not_end_with_another_of_its_name`.

**Cost.** The client hashes each reply once, with BLAKE3.
