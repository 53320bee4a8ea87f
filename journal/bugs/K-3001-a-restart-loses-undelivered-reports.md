# K-3001. A switch's restart lost the reports that it had not delivered

**Fixed for the end of a process, and for a loss of power from 5 s into a fault. Open for a state directory that cannot be written.** A model that read the docs' limits against the promises listed it.

## How it showed

A switch that was killed during a cut or an outage was `missing` for good from every epoch since the fault began. Its frames were in memory, or in a spool file without a name.

## Cause

A frame was sent under the incarnation of its connection, and coordinators leave a switch out of an epoch in which any other incarnation ran. So a new process had neither its predecessor's frames nor a way to send them.

## Fix

`ReportHandover` appends each frame to a file for its epoch as the frame is made, on a thread of its own. The file goes once the send buffer has let go of the epoch. The next process sends the whole reports that it finds, under its own incarnation, and its status says which incarnation measured them. `Incarnations` then asks whether any process ran beside that author.

| what must not happen | why it cannot |
| --- | --- |
| a report counts twice | The two processes' frames are two runs of one switch, and one whole run counts |
| frames of two processes mix | A process inherits only epochs that closed before it began, by the clock that it measures by |
| part of a report counts | A file counts only with every frame from the first to a whole seal, each with its checksum |
| another cluster counts it by its own plan | The checksum covers the cluster's id, and nothing is read before the switch knows its cluster |
| a running process's reports are taken | The folder has a lock |
| an epoch counts in which two processes ran | Coordinators judge by the author. A process that is told of a rival deletes its files, since its successor could not remind restarted coordinators ([R-942](R-942-restart-forgets-a-second-process.md)) |

Two other designs were rejected by reasoning. Resuming the old incarnation needs no change at the coordinators, but a copied state directory or a clock that was set back would mix two runs' frames into one report. Naming the spool's file saves the second copy, but a light switch never spools, and a busy one keeps its newest megabyte in memory.

## Test

`SwitchRestartIT` kills a real switch during its cut, and during an outage, and holds every revision to the oracle. With the handover taken out, the case of the outage fails. Its first version read only revision 0, and so could not pass for the cut. `ReportHandoverTest` damages and shortens a file at every byte. `IncarnationsTest` has the rule for authors.

## Cost

Every frame is written once more, with an open and a close, and a file is made and deleted in each epoch. A backlog takes twice the disk. A status is about 25 bytes longer while inherited reports wait. None of this was timed, beyond the tests. A file that is deleted within the kernel's 30 s need never reach the disk, which was only reasoned.

## What is left

- A report is synced when it is sealed if the one before it is still in no answer, and so is that one. That costs a switch two syncs an epoch during a fault, and a healthy one none. At first each report waited 5 to 10 s for its sync. Now a loss of power loses only a fault's first report, within 5 s of it. `ReportHandoverTest` counts the syncs, and no real power was cut. A full, frozen or read-only state directory keeps nothing, which a marked test in `ReportHandoverTest` shows.
- The epoch that was being measured is lost, as are a collector's flows that were not yet in a sealed report.
- Two runs of one certificate share a quota for decoding. So where a coordinator holds part of a report that is near the switch's limit, the inherited copy may be refused, and the switch is then `missing` as before. That was only reasoned.
- Reports are not handed on across a forced start, whose plan may differ.
- Coordinators remember four incarnations of a switch. A duplicate could be forgotten if the switch connects under four new ones before its inherited reports are sent, and was never told of it. That was only reasoned.
