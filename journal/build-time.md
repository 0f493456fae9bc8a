# Where the first build's time goes

**The problem.** The README said that the first build takes "several minutes". On a fresh machine,
its first command was reported to take 105 processor-minutes to build, and its second 170. The aim
was two thirds of that.

**How it was measured.** A wrapper around `rustc` recorded each crate's processor time, on a shared
machine of 32 cores. It does not count the C libraries' compilers. There the old code's release
build took 62 minutes and not 105, so only ratios carry over to other machines. Each figure is one
run.

| code | settings | all crates | DataFusion's | ours |
| --- | --- | --- | --- | --- |
| `c883f58` | as they were | 62.3 | 31.1 | 16.8 |
| `c883f58` | unused features off, and four codegen units | 51.3 | | |
| `d7d243d` | unused features off | 58.0 | 26.0 | 18.7 |
| `d7d243d` | also four codegen units, and unused crates unoptimised | **51.5** | 20.0 | 17.8 |

Half of the time was DataFusion's. We bind SQL ourselves and have our own functions, but DataFusion
cannot be built without its SQL planner and its file readers, so those are compiled without
optimisation. With 16 codegen units, the default, generic code is compiled again in each unit that
uses it.

**The result is 83% of the old time, so the aim was missed.** What remains is mostly code that runs
queries, and we did not try a lower level of optimisation for it. The second command took 101
processor-minutes in a fresh clone, tests included, and 11.5 minutes by the clock. Its old figure
was not measured on this machine.

**What it costs.** The last crates of a release build use fewer cores, so on a large machine the
clock gains less than the processors do.

The new settings were suspected of the 12% by which [small requests became
dearer](hostile-user.md#processor-time-for-each-request). So three programs ran `bench cost --sizes
8` in turn, twice on each of three machines of eight cores. These are the geometric means of the
server's milliseconds, over its 20 kinds of request.

| program | first machine | second | third |
| --- | --- | --- | --- |
| `c883f58` | 4.18, 4.17 | 4.01, 4.58 | 7.60, 9.20 |
| `d7d243d` with the default profile | 4.56, 4.71 | 6.81, 5.54 | 11.75, 6.68 |
| `d7d243d` with the new profile | 4.31, 4.80 | 5.19, 4.57 | 8.08, 6.81 |

The second and third machines were noisy. The new profile was never more than 2% slower than the
default, so it stays. The new code was slower than the old in four of six pairs, by 3 to 15% on the
quiet machine, and the cause of that is still unknown.

## A second try: the critical path

The aims were to halve the release build by the clock, and to have a profile that is fit for timing
and rebuilds within 90 s of a change to `query` or `storage`.

- `dialect`, of 33,040 lines, was split into `values`, `parser`, `functions`, `rewrite` and
  `binder`. The first three, and `files`, now build beside DataFusion and not after it.
- Our own crates went from 4 codegen units to 16, since they are built when most cores are idle.
- The profile `timing` is a release with 256 units and incremental compilation.

These are cold runs of `cargo build --release` after `cargo fetch`, on an idle machine of 32 cores,
one each.

| code | by the clock | processor time |
| --- | --- | --- |
| `c70c74a5` | 581 s | 4,483 s |
| `7b8eec1c` | 542 s | 5,675 s |
| `7b8eec1c` again, after a change to `host`, which most of our crates use | 264 s | 1,674 s |

**The clock gained 7%, so the aim was missed, and the processors lost 27%.** A machine of few cores
will therefore probably build more slowly than before. The 16 units are the likely cause, though the
code has also grown, and the two were not measured apart.

Halving is not possible while DataFusion's own chain remains. On a busy machine the old build took
1,025 s, of which 471 passed before DataFusion's metadata was ready. That is a series of
single-threaded front ends: 82 s for `physical-plan`, 75 for `catalog`, 29 for `catalog-listing` and
107 for the umbrella crate.

**The profile `timing` meets its aim.** At `e3a0844b`, on an idle machine of that kind, `cargo build
--profile timing` took 21 s after a change to one constant in `query`, and 25 s after one in
`storage`. A change to a widely used type will take longer. On an overloaded machine, three builds
that each followed many commits took 9 to 14 minutes.

## A third try: one walk, smaller crates and one pool of tests

- Syntax trees are walked through one function. About 35 closures and visitors had each compiled
  `sqlparser`'s whole walk again.
- The program is a library with a small entry point, so it starts before `sql` is wholly compiled.
- `sql` gave up `syntax`, `catalog` and `compiler`, and [`query` became four
  crates](query-crates.md).
- The Rust tests run in one pool, and the other suites side by side after it.

These are cold runs of `cargo build --release` after `cargo fetch`, on an otherwise idle virtual
machine of 32 cores, one each. The changes were not measured apart, and the code also grew.

| code | by the clock | processor time |
| --- | --- | --- |
| `f17cbbe9` | 595 s | 5,924 s |
| with these changes | 442 s | 5,735 s |

A later run, of `c83256be` on another such machine, took **573 s** by the clock and 6,663 s of the
processors. The code had grown again, and the machines may differ, since `f17cbbe9` was not timed
there. So the gain of a quarter may not have lasted.

**The aim of 360 s was missed.** About 300 s pass before DataFusion's umbrella crate is ready, and
`rewrite`, the planner and the operators all wait for it. Owning the physical plan would end that.

Once built, all the checks take 617 s, of which the pool takes 500. The pool is bound by the
processor, so its order matters little. With a cold build that is still about 20 minutes, against an
aim of 15. The time from an edit to an optimised program was not measured again.
