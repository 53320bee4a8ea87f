# I-114. A pipe's writer could not be restarted

**Fixed.** A named pipe is opened again, and the end of live standard input stops the switch.

## How it showed

Found by a model that tested the inputs and had not written them. The switch stayed `missing`.

## Cause

The end was only logged.

## Fix

Each writer gets a new path in `PipeSource`. A real restart then cost two epochs.

## Test

`LiveSourcesIT`, `PipeGapsTest`.

## Cost

A live writer's cut last record is no longer an error.
