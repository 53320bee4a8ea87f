package org.highwater.wire.link;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.util.internal.PlatformDependent;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import org.jspecify.annotations.Nullable;

/** Reads an option that the JDK does not know from one of its sockets, with no native library. */
final class JdkSocketOption {
  private static final MethodHandle GETSOCKOPT =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getsockopt"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

  private JdkSocketOption() {}

  /** Returns so many bytes, of which those that the kernel lacks are 0; null if it refuses. */
  static @Nullable ByteBuffer read(SelectableChannel socket, int level, int option, int bytes) {
    try (Arena memory = Arena.ofConfined()) {
      int descriptor =
          PlatformDependent.getInt(
              socket,
              PlatformDependent.objectFieldOffset(socket.getClass().getDeclaredField("fdVal")));
      MemorySegment value = memory.allocate(bytes);
      int result =
          (int)
              GETSOCKOPT.invokeExact(
                  descriptor, level, option, value, memory.allocateFrom(JAVA_INT, bytes));
      return result == 0 ? ByteBuffer.wrap(value.toArray(JAVA_BYTE)) : null;
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read a socket's option", e);
    }
  }
}
