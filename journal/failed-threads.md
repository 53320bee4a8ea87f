# A thread that fails ends its process

## The problem

An exception in a peer's message ended the `reports` thread. Netty's plain executor does not catch what a task throws, and then rejects all further tasks, which `ReportPath` took for a shutdown.
The process went on serving its API and its log, and never reported again. A bug in an experiment showed it.

## What else could fail silently

| thread or task | before | now |
| --- | --- | --- |
| `reports`: peers' messages, workers' results | the thread ended | the process ends |
| `reports`: its tick | logged once, and tried again for ever | the process ends |
| `reports`: a switch's message | logged, or ended the thread, by its place in the queue | logged |
| any thread that dies: pipes, listeners, helpers, `log-supervisor`, `merge-*`, `report-files` | logged | the process ends |
| following a switch's certificate, `HeapTrimmer`, `PeriodicGc` | stopped for good, with no log | the process ends |
| an API worker's request | logged | logged |
| other periodic tasks, and the log's own step | logged, and run again | the same |

`FatalErrors` owns all of these decisions. The exit status is 3, as for a lack of memory.

## What was weighed

- **Log and go on, everywhere.** The report path changes its state in many steps, and after an exception nothing says which were made. A restart is a case that every test covers.
- **End the process for every exception.** One switch or one client could then stop every coordinator in turn. So their messages are isolated, and only they.
- **Mark each long-lived thread.** `traffic` cannot use `wire`, and a new thread would be unsafe until someone remembered. The default handler needs no mark.

A thread that dies because an executor has shut down ends nothing, since that happens while a process closes.
The change added 73 lines and removed 26. `FatalErrorsTest` runs each kind in a process of its own. No test makes a real coordinator's handler throw.
