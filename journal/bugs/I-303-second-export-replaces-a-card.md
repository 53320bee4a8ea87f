# I-303. A second export stood in for a dead line card

**Fixed.** Streams of one domain replace at most one other.

## How it showed

Found by a model that tested the clients and connectors and had not written them. With `streams: 2`, one card fell silent and the other began to export twice. Answers were `ok` without the first, and with the second doubled.

## Cause

Any two later streams made a silent one be forgotten.

## Fix

`Exporters.isReplaced` counts each other domain once.

## Test

`StatedStreamsTest.aDeadLineCardIsNotReplacedByASecondExportOfOneThatWorkedBesideIt`. The first case passes on real processes.

## Cost

None.
