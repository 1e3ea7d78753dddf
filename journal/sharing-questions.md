# Sharing a question's work among servers

**The question for 60 real machines.** A first `why` about a what-if took 0.35 to 0.5 s on 300 one-core machines, and a third of that on one busy machine. Where does the rest go?
Do holders that follow a long step's legs gain more than their round trips cost? And do the table's shares still move tiles? One machine cannot say, since its bytes are nearly free.
