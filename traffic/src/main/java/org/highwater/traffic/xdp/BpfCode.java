package org.highwater.traffic.xdp;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Assembles the instructions of RFC 9669 that {@link DigestProgram} needs, little-endian. */
final class BpfCode {
  /** A call takes R1 to R5, leaves its result in R0, and keeps R6 to R9. */
  enum Register {
    R0,
    R1,
    R2,
    R3,
    R4,
    R5,
    R6,
    R7,
    R8,
    R9,
    STACK;

    @SuppressWarnings("EnumOrdinal")
    private int number() {
      return ordinal();
    }
  }

  /** On 64 bits. */
  enum Operation {
    ADD(0x07),
    SUBTRACT(0x17),
    OR(0x47),
    AND(0x57),
    SHIFT_LEFT(0x67),
    SHIFT_RIGHT(0x77),
    SET(0xb7);

    private final int code;

    Operation(int code) {
      this.code = code;
    }
  }

  /** On unsigned numbers, unless its name says otherwise. */
  enum Condition {
    EQUAL(0x15),
    GREATER(0x25),
    ANY_BIT(0x45),
    UNEQUAL(0x55),
    SIGNED_AT_LEAST(0x75),
    LESS(0xa5);

    private final int code;

    Condition(int code) {
      this.code = code;
    }
  }

  enum Width {
    BYTE(0x10),
    SHORT(0x08),
    INT(0x00),
    LONG(0x18);

    private final int code;

    Width(int code) {
      this.code = code;
    }
  }

  private static final int FROM_REGISTER = 0x08;
  private static final int ALWAYS = 0x05;
  private static final int LOAD_WIDE = 0x18;
  private static final int LOAD = 0x61;
  private static final int STORE = 0x63;
  private static final int CALL = 0x85;
  private static final int EXIT = 0x95;
  private static final int ATOMIC_ON_LONG = 0xdb;
  private static final int TO_BIG_ENDIAN = 0xdc;

  /** In place of a wide load's source: its operand is a map's file descriptor. */
  private static final int IS_MAP = 1;

  private final List<Long> instructions = new ArrayList<>();
  private final Map<Integer, String> jumps = new HashMap<>();
  private final Map<String, Integer> labels = new HashMap<>();

  private void add(int code, int to, int from, int offset, int operand) {
    instructions.add(code | to << 8 | from << 12 | (offset & 0xffffL) << 16 | (long) operand << 32);
  }

  void compute(Register to, Operation operation, int operand) {
    add(operation.code, to.number(), 0, 0, operand);
  }

  void compute(Register to, Operation operation, Register operand) {
    add(operation.code | FROM_REGISTER, to.number(), operand.number(), 0, 0);
  }

  void setWide(Register to, long value) {
    add(LOAD_WIDE, to.number(), 0, 0, (int) value);
    add(0, 0, 0, 0, (int) (value >>> Integer.SIZE));
  }

  void setToMap(Register to, int descriptor) {
    add(LOAD_WIDE, to.number(), IS_MAP, 0, descriptor);
    add(0, 0, 0, 0, 0);
  }

  void load(Register to, Width width, Register address, int offset) {
    add(LOAD | width.code, to.number(), address.number(), offset, 0);
  }

  /** Loads a number of 16 or 64 bits that is in the network's byte order. */
  void loadBigEndian(Register to, Width width, Register address, int offset) {
    load(to, width, address, offset);
    add(TO_BIG_ENDIAN, to.number(), 0, 0, width == Width.LONG ? Long.SIZE : Short.SIZE);
  }

  void store(Width width, Register address, int offset, Register value) {
    add(STORE | width.code, address.number(), value.number(), offset, 0);
  }

  void addAtomically(Register address, int offset, Register amount) {
    add(ATOMIC_ON_LONG, address.number(), amount.number(), offset, 0);
  }

  /** Goes on at the label if the condition holds for any of the operands. */
  void jump(String label, Register value, Condition condition, int... operands) {
    for (int operand : operands) {
      jumps.put(instructions.size(), label);
      add(condition.code, value.number(), 0, 0, operand);
    }
  }

  void jump(String label, Register value, Condition condition, Register operand) {
    jumps.put(instructions.size(), label);
    add(condition.code | FROM_REGISTER, value.number(), operand.number(), 0, 0);
  }

  void jump(String label) {
    jumps.put(instructions.size(), label);
    add(ALWAYS, 0, 0, 0, 0);
  }

  void label(String name) {
    labels.put(name, instructions.size());
  }

  void call(int helper) {
    add(CALL, 0, 0, 0, helper);
  }

  void exit(int result) {
    compute(Register.R0, Operation.SET, result);
    add(EXIT, 0, 0, 0, 0);
  }

  long[] toArray() {
    long[] code = instructions.stream().mapToLong(Long::longValue).toArray();
    jumps.forEach(
        (at, label) -> code[at] |= ((requireNonNull(labels.get(label)) - at - 1) & 0xffffL) << 16);
    return code;
  }
}
