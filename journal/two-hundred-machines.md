# The day on 200 machines

**The questions.** 32 cores cannot answer these, because they lack the round trips, the slow
machines and the 3,200 workers under load:

1. Do 3,200 workers in shared processes start in 30 s, and load 7.2 billion rows with no failure?
2. Where does the day's time go at that size, and what stops it from being held?

A rehearsal on 16 machines of 16 workers comes first. Each machine there has the rows and the
queries that it has at full size.
