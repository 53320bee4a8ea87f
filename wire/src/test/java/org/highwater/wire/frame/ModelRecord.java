package org.highwater.wire.frame;

import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.highwater.core.flow.Header;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;

/**
 * A traffic record that works out its own keys, slowly and a byte at a time, as
 * docs/reference/wire-format.md describes them. It shares no code with {@link KeyLayout}.
 */
record ModelRecord(
    boolean v6,
    BigInteger src,
    BigInteger dst,
    int srcPort,
    int dstPort,
    int proto,
    int device,
    long inIf,
    int srcLabel,
    int dstLabel) {
  private static final List<KeyPart> FIXED_PARTS_IN_ORDER =
      List.of(
          KeyPart.whole(Field.SRC_PORT),
          KeyPart.whole(Field.DST_PORT),
          KeyPart.whole(Field.PROTO),
          KeyPart.whole(Field.DEVICE),
          KeyPart.whole(Field.IN_IF),
          KeyPart.whole(Field.SRC_AS),
          KeyPart.whole(Field.DST_AS),
          KeyPart.whole(Field.OUT_IF),
          KeyPart.label(Field.SRC_IP, "list"),
          KeyPart.label(Field.DST_IP, "list"));

  static ModelRecord random(SplittableRandom random) {
    boolean v6 = random.nextBoolean();
    Random bits = new Random(random.nextLong());
    return new ModelRecord(
        v6,
        new BigInteger(v6 ? 128 : 32, bits),
        new BigInteger(v6 ? 128 : 32, bits),
        random.nextInt(1 << 16),
        random.nextInt(1 << 16),
        random.nextInt(1 << 8),
        random.nextInt(1 << 20),
        random.nextLong(1L << 32),
        random.nextInt(1 << 16),
        random.nextInt(1 << 16));
  }

  /** Any parts in any order, with prefixes of any length. Some of the keys pack into no bytes. */
  static List<KeyPart> randomKey(SplittableRandom random) {
    List<KeyPart> parts = new ArrayList<>(FIXED_PARTS_IN_ORDER);
    for (Field address : List.of(Field.SRC_IP, Field.DST_IP)) {
      parts.add(
          switch (random.nextInt(5)) {
            case 0 -> KeyPart.whole(address);
            case 1 -> KeyPart.prefix(address, 0, 0);
            default -> KeyPart.prefix(address, random.nextInt(33), random.nextInt(129));
          });
    }
    Collections.shuffle(parts, new Random(random.nextLong()));
    return parts.subList(0, 1 + random.nextInt(random.nextBoolean() ? 2 : parts.size()));
  }

  /** A key without an address counts as IPv4. */
  boolean isV6In(List<KeyPart> parts) {
    return v6 && parts.stream().anyMatch(ModelRecord::isPrefix);
  }

  byte[] packedKey(List<KeyPart> parts) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (Field address : List.of(Field.SRC_IP, Field.DST_IP)) {
      for (KeyPart part : parts) {
        if (isPrefix(part) && part.field() == address) {
          for (int bit = 0; bit < length(part); bit += 8) {
            out.write(network(part).shiftRight(addressBits() - 8 - bit).intValue());
          }
        }
      }
    }
    for (KeyPart part : FIXED_PARTS_IN_ORDER) {
      for (int i = 0; parts.contains(part) && i < bytes(part); i++) {
        out.write((int) (number(part) >>> (8 * i)));
      }
    }
    return out.toByteArray();
  }

  /** One part of the key, with an address in the form of {@link #normalize}. */
  String text(KeyPart part) {
    return isPrefix(part)
        ? network(part) + (part.asPrefix() ? "/" + length(part) : "")
        : Long.toString(number(part));
  }

  /** Turns the address in a text such as {@code 10.0.0.0/8} into a number. */
  static String normalize(String text) {
    String address = text.replaceFirst("/.*", "");
    try {
      return new BigInteger(1, InetAddress.getByName(address).getAddress())
          + text.substring(address.length());
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isPrefix(KeyPart part) {
    return part.field().isAddress() && !part.isLabel();
  }

  private int addressBits() {
    return v6 ? 128 : 32;
  }

  private int length(KeyPart part) {
    return v6 ? part.v6Length() : part.v4Length();
  }

  private BigInteger network(KeyPart part) {
    int hostBits = addressBits() - length(part);
    return (part.field() == Field.SRC_IP ? src : dst).shiftRight(hostBits).shiftLeft(hostBits);
  }

  private long number(KeyPart part) {
    return switch (part.field()) {
      case SRC_IP -> srcLabel;
      case DST_IP -> dstLabel;
      case SRC_PORT -> srcPort;
      case DST_PORT -> dstPort;
      case PROTO -> proto;
      case DEVICE -> device;
      case IN_IF -> inIf;
      case SRC_AS, DST_AS, OUT_IF -> (inIf * (2L * part.field().ordinal() + 1)) & 0xffff_ffffL;
    };
  }

  private static int bytes(KeyPart part) {
    return switch (part.field()) {
      case SRC_IP, DST_IP -> PrefixList.NUMBER_BYTES;
      case SRC_PORT, DST_PORT -> 2;
      case PROTO -> 1;
      case DEVICE -> 3;
      case IN_IF, SRC_AS, DST_AS, OUT_IF -> 4;
    };
  }

  // The words in which a switch holds the record.

  long srcHigh() {
    return src.shiftRight(64).longValue();
  }

  long srcLow() {
    return src.longValue();
  }

  long dstHigh() {
    return dst.shiftRight(64).longValue();
  }

  long dstLow() {
    return dst.longValue();
  }

  long v4Addresses() {
    return srcLow() << 32 | (dstLow() & 0xffff_ffffL);
  }

  long header() {
    return Header.of(v6, srcPort, dstPort, proto, 0);
  }

  long ingress() {
    return (long) device << 32 | inIf;
  }

  long labels() {
    return (long) srcLabel << 32 | dstLabel;
  }

  long networks() {
    return number(KeyPart.whole(Field.SRC_AS)) << 32 | number(KeyPart.whole(Field.DST_AS));
  }

  long egress() {
    return number(KeyPart.whole(Field.OUT_IF));
  }
}
