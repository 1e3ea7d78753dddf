# Two models that never meet share their steps

**Found by** the judge, on seeds 130000000..130004999.

**It shows** if both mark the same step numbers. They are one step group, whose steps end with the slower model. What the quicker one loses then lengthens no step, or a later one.
`diagnose --steps` has "no fault" for its stall (130001541, 130001720, 130004948), and `why` calls the step of that moment healthy (130001297, 130002467, 130003147, 130004170) or gives the slower model's work (130001452, 130002136, 130002214, 130002326).
If the two also have the same regions, the median moves between them, and one's work is a slowdown (130004105).

**Fixed.** A step group no longer spans ranks that nothing links inside the loop. [The design](../components.md) has the options, the figures and the limits. All twelve seeds are right.

**Tests.** `judged::a_model_loses_time_in_its_own_steps_...` and `apart::` in `crates/blame`, and `components::` in `crates/graph`.
