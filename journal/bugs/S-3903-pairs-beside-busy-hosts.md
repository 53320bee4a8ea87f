# S-3903. Keys that come once were taken to grow as slowly as those that repeat

**Fixed.** [S-3902](S-3902-pairs-beside-a-port-scan.md) has how it showed, the cause, the fix, the tests and the cost.
