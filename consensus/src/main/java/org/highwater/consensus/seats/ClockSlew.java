package org.highwater.consensus.seats;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.highwater.core.time.Clock;

/**
 * How far the time service has moved this machine's monotonic clock. Chrony slews that by up to 8%,
 * while {@code CLOCK_MONOTONIC_RAW} keeps the hardware's pace. Safe for any thread.
 */
public final class ClockSlew {
  /** Linux and macOS give it the same number. */
  private static final int CLOCK_MONOTONIC_RAW = 4;

  @SuppressWarnings("restricted") // The JDK reads no raw clock.
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

  private ClockSlew() {}

  /** Since some moment of this boot, to within 2 ms. */
  public static long forwardMs() {
    try (Arena memory = Arena.ofConfined()) {
      MemorySegment time = memory.allocate(JAVA_LONG, 2);
      while (true) {
        long beforeMs = Clock.SYSTEM.monotonicMs();
        if ((int) CLOCK_GETTIME.invokeExact(CLOCK_MONOTONIC_RAW, time) != 0) {
          return 0;
        }
        // A pause between the two readings would pass for a slew.
        if (Clock.SYSTEM.monotonicMs() - beforeMs <= 1) {
          return beforeMs
              - (time.getAtIndex(JAVA_LONG, 0) * 1_000 + time.getAtIndex(JAVA_LONG, 1) / 1_000_000);
        }
      }
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read the raw clock", e);
    }
  }
}
