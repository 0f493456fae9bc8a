# Healing mishandled machines that came back

| how it showed | cause | fix |
| --- | --- | --- |
| A machine that was started after a worker had lost its new disk and a peer deleted the only copy that was left to salvage. | The release of a directory says that its worker was whole once. | It is deleted only while the worker serves. |
| After a long outage of many machines, the nodes of the last few were moved, even if they were about to start. | Their silences went on counting while healing was stopped. | They are counted again from when it goes on. |
| After `replace`, nodes that were moved to a spare or an emptied machine never became whole. After `restart`, they had the old settings. | Both commands tell only nodes, and such a machine has none. | Its supervisor asks the members every 10 s, and before it takes new seats. |
| With `--no-restart`, a supervisor ended when its last node moved, so the machine was no spare. | The node heard of the move first, and seemed to have died. | The supervisor asks for the seats before it ends. |

**Tests.** `a_spare_hears_of_a_replaced_machine_and_of_new_settings`,
`the_last_machine_to_start_after_a_long_outage_is_given_time` and
`a_supervisor_outlives_its_last_node_and_keeps_a_directory_that_may_be_the_last_copy`.

**Cost.** A machine that stays dead after an outage of many is healed `heal_after` later.
