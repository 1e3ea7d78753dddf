# Steps below 0 wrapped around

**Found by** testers of the core and of the connectors (models) that had not written the code.

**How it showed.** A job that counted from -2 became one step, numbered 4294967294, with a false warning that its marks were out of order.

**Cause.** The mark's `int` was read as unsigned.

**Fix.** A trace has no such steps, so they are part of the time before its first step, and the health report counts them.

**Test.** `record::marks::steps_below_zero_come_before_the_first`.

**Cost.** None.
