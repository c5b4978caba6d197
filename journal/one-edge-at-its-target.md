# One edge at its target

**The question.** 30,000 phones on one edge had only been extrapolated, from 4,000. Does an answer still cost the same with 14 workers as with one, and does memory stay flat for an hour? The run needs all 32 cores of a machine that does nothing else.
