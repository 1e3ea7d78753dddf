# A server that lagged far cut its model short

**Found by** a tester of recent fixes (a model) that had not written the code. The bug was never released.

**It showed** in a killed job whose server takes a step for every three of the model's. The model ended with step 17 of 196.

**Cause.** In [telling whether two ranks count alike](late-stall-splits-one-model.md), the allowed error grew with the lag until it hid another rate.

**Fix.** It is at most an eighth of the steps that are compared.

**Test.** `killed::a_server_that_lags_far_is_not_taken_for_a_rank_of_the_model` in `crates/graph`.

**Cost.** A rank that lags far is a model of its own if its messages a step changed by more than that meanwhile. No time was measured.
