# Merging a join's index with stored blocks

**The problem.** On 200 machines the join with stock took 90 processor seconds, or 22 ns for each
row of stock, although stock is stored in the order of the join's keys. [An index for each
slice](joins-by-slice.md) had left its hash tables and its filter as the largest costs.
