# PF-302. A successor that reboots loses its seat to the replaced machine

**Fixed.**

## How it showed

Found by a model that tested the fix of D-3, and had not written it. After the successor had been away for 25 s, the old machine held the seat, and neither served.

## Cause

A displaced disk needed only 15 s of silence. It did not ask whether the cluster wanted it back, and the report path dials only the announced address.

## Fix

Silence counts only while a caught-up node calls this machine. Once a seat's holder and the list of members agree on an address, no other is dialled. By reading, that also keeps out an old machine whose host name has moved.

Letting the announced machine take the seat from a live holder was considered. The old machine would then still vote meanwhile.

## Test

`MovedVoterIT.aMovedVoterKeepsItsSeatThroughALongRebootBesideItsOldMachine`.

`itsOldMachineSaysWhyItWaitsAndTakesTheSeatOnlyOnceThatIsEmpty` expected the old machine to return while the members still named its successor, which is this bug. It now announces the old address first, and asserts the same.

## Cost

If the successor is gone for good, the old machine returns only after `members add`. Until a successor's address is announced, it is protected for only 15 s.
