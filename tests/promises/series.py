"""Faults during incremental backups."""

import concurrent.futures
import datetime

import resizing
from record import now


class Director(resizing.Director):
    last_backup_began = None

    def back_up_changes(self, method, *arguments):
        """Injects the fault just after the backup has begun. `run.py` restores a time since the
        backup before, and the result must be a snapshot of that very time."""
        path, began = self.system.root / "series", now()
        at = self.rng.uniform(self.last_backup_began or began - 1, began)
        self.last_backup_began = began
        with self.fault("backup"), concurrent.futures.ThreadPoolExecutor() as pool:
            words = "backup", "--to", path, "--incremental"
            backup = pool.submit(self.run, *words, anomaly="backup-failed")
            self.rest(0.05, 0.5)
            getattr(self, method)(*arguments)
            if backup.result():
                time = datetime.datetime.fromtimestamp(at, datetime.UTC).isoformat(" ")
                self.backups.append((path, at, at, "--at", time))
