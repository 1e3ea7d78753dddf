# A stall that was spread over many regions had no origin

**Found by** a tester of the clients (a model) that had not written the code. 0.3.0 has it too.

**How it showed.** One rank lost 300 ms in a step of 1 s, evenly over 100 regions. `why` had no origin, and `lost_ns` was 0. With 50 regions the rank was named.

**Cause.** The table had one entry for a region, and only if that held a 64th of the step's excess. Nothing booked the rest.

**Fix.** `excess/spread.rs`: in a step of over 32 regions, if the entries leave out over an eighth of the excess, they become one entry for all the rank's compute.
Regions that hold over an eighth of it keep their own.

**Tests.** `sizes::a_stall_is_named_and_priced_over_however_many_regions_it_is_spread`, once and in every fourth step, and
`sizes::heavy_work_that_goes_from_rank_to_rank_is_no_fault_in_many_regions_either`.

**Cost.** Speed was not measured.
