# Time outside the steps was misread

This name stands for two bugs with different causes: [a loss in a second loop was denied](loss-in-second-loop-is-denied.md), and [start-up became the first found step](start-up-is-step-one.md).
