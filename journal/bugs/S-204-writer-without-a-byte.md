# S-204. A pipe's writer that wrote nothing ended the switch

**Fixed.** A named pipe is opened again however its writer ended.

## How it showed

Found by a model that tested the fixes for inputs and had not written them. A new writer closed the pipe before its first byte, and the switch exited.

## Cause

An empty read was taken to show that no writer can follow, as on standard input.

## Fix

The source asks the file system whether the pipe has a name.

## Test

`LiveSourcesIT.aNamedPipeOutlivesWritersThatEndBeforeTheirFirstByte`.

## Cost

None.
