"""Every workload, by its name."""

import crowd
import hoard
import labels
import pipelines
import procedures
import snapshots
import tallies
import twin
import workloads

WORKLOADS = {
    workload.__name__.lower(): workload
    for module in (workloads, snapshots, crowd, hoard, tallies, twin, pipelines, labels, procedures)
    for workload in workloads.Workload.__subclasses__()
    if workload.__module__ == module.__name__
}
