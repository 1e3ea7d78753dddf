# Where the time goes

**The question.** For the hour on 300 one-core machines: how far is each phase of the main job, and of the first answer, from what the hardware allows?
Are the machines busy, held by a tail, or waiting, and for what? One machine cannot say: its disk does not hold the hour, and its bytes and round trips are nearly free.
