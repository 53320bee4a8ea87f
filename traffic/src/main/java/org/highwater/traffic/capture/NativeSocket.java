package org.highwater.traffic.capture;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.stream.Stream;

/**
 * A Linux socket of a family that Java has none for, or a BPF object. One thread may use it at a
 * time.
 */
@SuppressWarnings("restricted")
final class NativeSocket implements AutoCloseable {
  static final int EPERM = 1;
  static final int ENODEV = 19;
  static final int EINVAL = 22;
  static final int EAFNOSUPPORT = 97;
  private static final int EINTR = 4;

  private static final int SOCK_RAW = 3;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_SHARED = 1;

  /** On x86-64. */
  private static final long SYS_BPF = 321;

  private static final long SYS_MEMBARRIER =
      "aarch64".equals(System.getProperty("os.arch")) ? 283 : 324;
  private static final long MEMBARRIER_CMD_GLOBAL = 1;

  private static final int BPF_OBJ_GET_INFO_BY_FD = 15;

  /** A system call that failed. */
  static final class CallException extends IOException {
    final int errno;

    CallException(String call, int errno) {
      super(call + " failed with errno " + errno);
      this.errno = errno;
    }
  }

  private record Function(String name, MethodHandle handle) {
    static Function of(String name, MemoryLayout result, MemoryLayout... arguments) {
      return of(name, FunctionDescriptor.of(result, arguments));
    }

    static Function of(String name, FunctionDescriptor descriptor, Linker.Option... options) {
      Linker linker = Linker.nativeLinker();
      Linker.Option[] all =
          Stream.concat(Stream.of(Linker.Option.captureCallState("errno")), Stream.of(options))
              .toArray(Linker.Option[]::new);
      return new Function(
          name, linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, all));
    }

    /** The first argument is the place for errno. */
    long invoke(Object... arguments) {
      try {
        return ((Number) handle.invokeWithArguments(arguments)).longValue();
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call " + name, e);
      }
    }
  }

  private static final Function SOCKET =
      Function.of("socket", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
  private static final Function BIND = Function.of("bind", JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
  private static final Function SETSOCKOPT =
      Function.of("setsockopt", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
  private static final Function GETSOCKOPT =
      Function.of("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final Function GETSOCKNAME =
      Function.of("getsockname", JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final Function WRITE =
      Function.of("write", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final Function READ = Function.of("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final Function POLL = Function.of("poll", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
  private static final Function IOCTL =
      Function.of(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(2));
  private static final Function SYSCALL =
      Function.of(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
  private static final Function MMAP =
      Function.of("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final Function MUNMAP = Function.of("munmap", JAVA_INT, ADDRESS, JAVA_LONG);
  private static final Function CLOSE = Function.of("close", JAVA_INT, JAVA_INT);

  private final MemorySegment errno = newErrno();
  private final int descriptor;
  private MemorySegment mapped = MemorySegment.NULL;
  private boolean closed;

  /** Waits for a grace period of RCU, by membarrier(2). False if refused, as with nohz_full. */
  static boolean awaitBarrier() {
    return SYSCALL.invoke(newErrno(), SYS_MEMBARRIER, MEMBARRIER_CMD_GLOBAL, MemorySegment.NULL, 0L)
        == 0;
  }

  NativeSocket(int family) throws IOException {
    this(family, SOCK_RAW);
  }

  NativeSocket(int family, int type) throws IOException {
    descriptor = (int) call(SOCKET, family, type | SOCK_CLOEXEC, 0);
  }

  /** The map, program or link that this command of bpf(2) makes. */
  NativeSocket(int command, MemorySegment attributes) throws IOException {
    descriptor = (int) bpf(command, attributes);
  }

  private long bpf(long command, MemorySegment attributes) throws IOException {
    return call(SYSCALL, SYS_BPF, command, attributes, attributes.byteSize());
  }

  /** The first words of what Linux tells of a BPF object. */
  int[] bpfInfo(int words) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(JAVA_INT, words);
      long descriptorAndLength = info.byteSize() << Integer.SIZE | descriptor;
      var _ =
          bpf(
              BPF_OBJ_GET_INFO_BY_FD,
              arena.allocateFrom(JAVA_LONG, descriptorAndLength, info.address()));
      return info.toArray(JAVA_INT);
    }
  }

  int descriptor() {
    return descriptor;
  }

  static int pageBytes() {
    return (int) Function.of("getpagesize", JAVA_INT).invoke(newErrno());
  }

  private static MemorySegment newErrno() {
    return Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
  }

  void bind(MemorySegment address) throws IOException {
    call(BIND, descriptor, address, (int) address.byteSize());
  }

  /** The first words of the address that it is bound to. */
  int[] address(int words) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(JAVA_INT, words);
      call(GETSOCKNAME, descriptor, value, arena.allocateFrom(JAVA_INT, (int) value.byteSize()));
      return value.toArray(JAVA_INT);
    }
  }

  void setOption(int level, int option, MemorySegment value) throws IOException {
    call(SETSOCKOPT, descriptor, level, option, value, (int) value.byteSize());
  }

  void setOption(int level, int option, int... words) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      setOption(level, option, arena.allocateFrom(JAVA_INT, words));
    }
  }

  int[] option(int level, int option, int words) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(JAVA_INT, words);
      MemorySegment length = arena.allocateFrom(JAVA_INT, (int) value.byteSize());
      call(GETSOCKOPT, descriptor, level, option, value, length);
      return value.toArray(JAVA_INT);
    }
  }

  void write(MemorySegment message) throws IOException {
    call(WRITE, descriptor, message, message.byteSize());
  }

  /** Waits for a message, and returns the part of the buffer that it filled. */
  MemorySegment read(MemorySegment buffer) throws IOException {
    return buffer.asSlice(0, call(READ, descriptor, buffer, buffer.byteSize()));
  }

  /** Polls without waiting. */
  void poll() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      call(POLL, arena.allocateFrom(JAVA_INT, descriptor, 0), 1L, 0);
    }
  }

  void ioctl(long request, MemorySegment argument) throws IOException {
    call(IOCTL, descriptor, request, argument);
  }

  /** Maps the memory that it shares with the kernel, which must not be touched after its close. */
  MemorySegment map(long bytes) throws IOException {
    long address = call(MMAP, 0L, bytes, PROT_READ_WRITE, MAP_SHARED, descriptor, 0L);
    mapped = MemorySegment.ofAddress(address).reinterpret(bytes);
    return mapped;
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    try {
      if (mapped.byteSize() > 0) {
        call(MUNMAP, mapped, mapped.byteSize());
      }
      call(CLOSE, descriptor);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long call(Function function, Object... arguments) throws IOException {
    Object[] all = new Object[arguments.length + 1];
    all[0] = errno;
    System.arraycopy(arguments, 0, all, 1, arguments.length);
    while (true) {
      long result = function.invoke(all);
      if (result != -1) {
        return result;
      }
      if (errno.get(JAVA_INT, 0) != EINTR) {
        throw new CallException(function.name(), errno.get(JAVA_INT, 0));
      }
    }
  }
}
