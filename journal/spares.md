# Spares, and what else made edges slow at full size

**The problem.** [At full size](edges-at-full-size.md), losing one of two serve nodes delayed changes by 22 to 100 s, and the edges took 5 cores.
