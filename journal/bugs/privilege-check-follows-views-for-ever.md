# The check of privileges followed views without a bound

**How it showed.** A circle of views through a function that had since been replaced overflowed the
gateway's stack. `CREATE TABLE .. LIKE` or `TRUNCATE` of 13 views, each naming the next ten times,
froze the gateway.

**Cause.** The check recursed along every path, on the premise that binding had shown the nesting to
end. A view also records what its functions once read, and these two statements do not bind it.

**Fix.** The checks of reading and of reading `AS OF` visit each view once, in a loop with a
checkpoint.

**Test.** `a_circle_through_a_replaced_function_is_walked_once` and
`privileges_are_not_checked_for_every_path_through_nested_views` in `break_in.rs`. The earlier
circle was one that binding finds.

**Cost.** None.
