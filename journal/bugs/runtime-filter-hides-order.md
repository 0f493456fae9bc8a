# A window above a runtime filter failed on the workers

**How it showed.** A second window over joins of a first got `22000`, "Expects PARTITION BY
expression to be ordered", when a scan was large enough for a runtime filter.

**Cause.** At the gateway the filter's nodes claimed the order and constants of their input, so no
sort was planned. A worker decodes them with no properties.

**Fix.** They claim nothing at the gateway either, and a window gets a sort unless [its input is
known to be sorted](rollup-keeps-its-inputs-order.md).

**Test.** `tests/sql/inferred_properties.slt`, as `on_33_workers_that_relay_all_rows` runs it.

**Cost.** One more sort for such a window. Not measured.
