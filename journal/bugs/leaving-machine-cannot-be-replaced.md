# `resize` and `replace` sent the operator to each other

**Found by.** An independent review of the admitted bugs, by a model.

**How it showed.** `resize` could not remove two dead members' machines. `replace` then refused
them, and said to use `resize`.

**Cause.** The resize had marked them as leaving, and `replace` took only the place of a machine
that was not.

**Fix.** It takes any that has not left, with the shares that it has or is to have, and prefers one
that has nodes.

**Tests.** `a_dead_machine_that_a_resize_has_failed_to_remove_can_be_replaced`. No test had replaced
a machine during a resize.

**Cost.** None.
