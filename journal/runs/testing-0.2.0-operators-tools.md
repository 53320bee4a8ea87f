# The operator's tools, at `eb42b7bc`

A model that had not written them ran unchanged processes, with traces of 300 records an epoch at each switch. The load average was 30 to 190, so nothing is claimed about the deadline. It found [O-4301 to O-4306](../bugs/README.md), five of them losses.

## What held

- **Operations under load,** for 11 minutes: a resize, replaced machines, drains, retiring and enrolling, rotating and revoking keys, edits, lists and truncated step files. Over half ran while a switch was paused for 22 s.
  1,500 reads of answers and 36 points were recounted, and none was wrong. No last revision lacked a switch but the one being retired or revoked, and only W-2 degraded any.
- **Disks,** for 10 minutes: 11 faults with EROFS, ENOSPC and EIO from a preloaded shim, at one to three coordinators, with kills. 1,406 reads of answers and 33 points were right. The only loss was O-4306.
- **Killing `resize`, `recover` and `restore`** at each of 27 renames and removals, and running them again. Each left a founded log whose snapshot has the query. The results were not each started.
- **Upgrades** from `0f1b7579` and `2fe60105`, with a stale voter, kills in the first start and a reboot of all. Queries, tokens, the list, answers and the audit log were unchanged but for two new fields. Both old backups restored.
- **A restore** of queries whose first versions name a list or a column that has since been removed.

Not run: format 2, whose build does not compile on this JDK; going back after an upgrade; `fleet apply`; `add-from`; expiring certificates; restoring a snapshot; flow exports; and real full or read-only file systems.

## Small faults

- A `resize` that is killed at about its last rename never prints the new id, and gives wrong advice when it is run again. A `restore` that is killed just after it loses its token.
- The last two or three delivered epochs are only in memory at a clean stop, and are lost if the switches restart too (seen once).

## Leads, only read

- An interrupted `cert issue --switches 0-3999` or `setup` refuses to run again.
- `/readyz` says `sealed` before it says "copying history", so the founder of a resize may lack steps.
- `cert revoke` exits with 0 if it cannot write `ca.revoked`, and two at once can lose a line.
- An online restore keeps a destination of the same name, whatever its kind, so a restored webhook's rule could send routes.
- Two overlapping runs of `backup save` share one `.part` file.
- One step that is lost everywhere makes every range over it 503 for good, even where finer steps could give it.
- A backup silently leaves out the incidents that do not fit.
