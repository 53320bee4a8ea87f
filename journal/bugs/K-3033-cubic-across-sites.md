# K-3033. With the kernel's default, slight packet loss between sites made answers late

Found by a model that read the project's record and had not written the code. With CUBIC and one packet in 10,000 lost, [answers took up to 9.4 s](../warm-links.md). Only the Debian package chose BBR, for the whole machine.

## Fix

A coordinator chooses BBR for each connection that it dials to another, the log's too. Those carry all the merge's messages, copies and entries. The log's connections now use Netty's native transport, which can set that option.

We had rejected this because root must allow the algorithm. That was wrong: Linux lets every user choose BBR once its module is loaded, and loads it for a process that may administer the network. The systemd unit loads it before the start.
A process with no privileges, on a machine where nobody has loaded the module, still gets the default, and warns of it if it names a site. The buffers and the slow start after idleness stay the machine's. They cost [about 270 ms](../warm-links.md#the-runs).

## Test

`KernelSocketsTest.aSocketChoosesBbrWhateverItHadAndOneThatCannotIsLeftUsable`. In a network namespace whose default was Reno, `ss -ti` showed 26 connections of three real coordinators with BBR. The lossy run at full size was not repeated, and no systemd has run the unit.
