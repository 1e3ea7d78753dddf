# Cost grows with what is stored, and users do not share fairly

**Open.** Found by a tester of the service (a model) that had not written the code, on 0.4.0. No fix has been tried.

| Load | Showed as | Cause, where known |
|---|---|---|
| 500 traces of 65,536 ranks | `cluster status` fails, and one restart keeps all servers busy | Each count of copies visits every group, within a fixed time (`store/src/health.rs`) |
| The same | A server passes `--memory`, at about 19 MiB for each such trace | The packs' indexes are all in memory |
| 200 first questions at once | They take up to 23 s, and hold a bystander's quick one for 15 s | A server admits questions in the order in which they came |
| 64 imports at once | A small run waits for 76 s | |
| 4,000 traces and 30,000 runs | What-ifs fall from 238 to 39 a second, and listing runs gives 50 MiB | Lists have no pages |

**Expected failure.** None: these loads are too large for CI.
