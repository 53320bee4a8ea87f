# I-911. A port that joined a bundle was left out if it was seen again

**Open.** Without `core_interfaces`, a port that joins an unlisted bundle is left out if it is soon named again, unless it had steady flows and the bundle had none.

## How it showed

Found by a model that tested the fixes for inputs and had not written them. It left the bundle after 15 s, or was still named as an output. Its flood was absent from `ok` answers.

## Cause

Being seen after an epoch shows that a port exists, and not that its traffic had its name then.

## Fix

An unlisted port whose flows began as a listed one's steady flows stopped keeps its epochs out, and the switch prints `core_interfaces`.
A bundle that was busy before gives the records of a core link beside an edge port that idles. Only demanding that line of every router that exports its core would close that, and was not tried.

## Test

`EdgeListTest.aPortIsMissedThoughItLeavesItsBundleAgain`, with the control `aNewCorePortBesideASteadyEdgeCostsNothing`. `soItIsIfTheBundleWasBusyBefore` is marked.

## Cost

That line, if a core link first carries traffic just as an edge port fails.
