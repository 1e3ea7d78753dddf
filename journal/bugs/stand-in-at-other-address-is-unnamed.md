# Status left out a stand-in after a quick remount

**Found by** a tester of the store (a model) that had not written the code. It was never released.

**How it showed.** A volume's server came back at once, at another address than its stand-in's. Status did not name that one among the servers in whose folder another has started, and offered only `forget`.

**Cause.** The list had only servers that were marked as replaced. One that still counts as up at another address is not.

**Fix.** The list goes by the folder alone.

**Test.** `custody::a_stand_in_is_named_…` in `crates/control`.

**Cost.** None.
