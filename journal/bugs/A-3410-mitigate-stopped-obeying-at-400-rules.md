# A-3410. With 400 Flowspec rules, `mitigate` stopped obeying

**Fixed.** Found by a model that tested alerts and routes against a real GoBGP peer, and had not written them.

## How it showed

Every delivery timed out. A new flood had no rule after 80 s, and a withdrawal was not done after 59 s.

## Cause

The whole table was listed once for each route, in each delivery and each check.

## Fix

`Speaker` takes all of a request's routes, lists a family once for them, and runs four commands at a time. Blackhole routes are looked up singly only if they are few, or if peers have filled the table.

## Test

`SentRoutesIT.fiveHundredRulesAreRenewedAndCheckedBeforeTheCoordinatorGivesUp`.

## Cost

Adding a route still takes one process. On four cores of a machine with a load of about 100, that test added 500 rules in 9.4 s, and renewed and checked them in 2.4 s. A first delivery that outlasts its 10 s is sent again, and then finds the rules there.
