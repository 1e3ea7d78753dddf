# Dead servers were shown as up

**Found by** the project's own records, and a tester of the pages (a model) that had not written the code.

**Showed as** "4 of 4 up" with two servers killed, on the page and in `cluster status`, and "healthy" for minutes above a paused cluster.

**Cause.** Only a majority can declare a server down, and the list repeated the catalogue. The page's calls had no limit of time, and
the views of a finished run made none.

**Fix.** A server that does not answer for the report is `silent`, shows as "no answer", and is not counted as up. With no majority it is
not `alive` either; with one, `alive` still means that it has not been declared down. Every view keeps calling, and warns after 6 s without
an answer. It does not give the call up, since a busy server looks the same.

**Test.** `outages.mjs`: a paused cluster, and two of four servers killed.

**Cost.** A new field in `GET /v1/cluster`. An open view of a run asks for its trace every 1.5 s.
