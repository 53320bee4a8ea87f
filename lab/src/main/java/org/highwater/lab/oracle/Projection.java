package org.highwater.lab.oracle;

import static java.util.Objects.requireNonNull;

import inet.ipaddr.IPAddress;
import inet.ipaddr.IPAddressString;
import inet.ipaddr.ipv4.IPv4Address;
import inet.ipaddr.ipv6.IPv6Address;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.jspecify.annotations.Nullable;

/**
 * The part of a record that a key or an item is. Projections are told apart by 64-bit fingerprints.
 * Among a million keys, or a million items of one key, two share one with a chance of 3 in 10^8.
 */
final class Projection {
  private final KeyPart[] parts;

  /** Null for a part that is not a label. */
  private final Labels[] labels;

  Projection(List<KeyPart> parts, Function<String, Labels> lists) {
    labels =
        parts.stream()
            .map(part -> part.isLabel() ? lists.apply(part.list()) : null)
            .toArray(Labels[]::new);
    this.parts = parts.toArray(KeyPart[]::new);
  }

  long fingerprint(Flow flow) {
    long print = 0;
    for (int i = 0; i < parts.length; i++) {
      KeyPart part = parts[i];
      Field field = part.field();
      if (labels[i] != null) {
        print = withLabel(print, requireNonNull(labels[i].of(field, flow)));
      } else if (field == Field.SRC_IP) {
        print = withAddress(print, part, flow.v6, flow.srcHigh, flow.srcLow);
      } else if (field == Field.DST_IP) {
        print = withAddress(print, part, flow.v6, flow.dstHigh, flow.dstLow);
      } else {
        print = with(print, flow.number(field));
      }
    }
    return print;
  }

  /** Of a key as an answer lists it; empty if no record's key would be written so. */
  OptionalLong fingerprint(List<Object> key) {
    if (key.size() != parts.length) {
      return OptionalLong.empty();
    }
    long print = 0;
    for (int i = 0; i < parts.length; i++) {
      if (labels[i] != null && key.get(i) instanceof String label) {
        print = withLabel(print, label);
      } else if (!parts[i].field().isAddress() && key.get(i) instanceof Number number) {
        print = with(print, number.longValue());
      } else if (parts[i].field().isAddress() && key.get(i) instanceof String text) {
        IPAddress address = addressOf(text);
        if (address == null) {
          return OptionalLong.empty();
        }
        ByteBuffer bits = ByteBuffer.wrap(Arrays.copyOf(address.getBytes(), 16));
        if (!text.equals(text(parts[i], address.isIPv6(), bits.getLong(0), bits.getLong(8)))) {
          return OptionalLong.empty();
        }
        print = withAddress(print, parts[i], address.isIPv6(), bits.getLong(0), bits.getLong(8));
      } else {
        return OptionalLong.empty();
      }
    }
    return OptionalLong.of(print);
  }

  /** Of the prefix around a listed one, if the one part is an address. */
  OptionalLong fingerprintAround(List<Object> key) {
    IPAddress address = key.size() == 1 ? addressOf(key.getFirst().toString()) : null;
    if (address == null) {
      return OptionalLong.empty();
    }
    ByteBuffer bits = ByteBuffer.wrap(Arrays.copyOf(address.getBytes(), 16));
    return OptionalLong.of(
        withAddress(0, parts[0], address.isIPv6(), bits.getLong(0), bits.getLong(8)));
  }

  static @Nullable IPAddress addressOf(String text) {
    return new IPAddressString(text.replaceFirst("/.*", "")).getAddress();
  }

  /** As an answer would list the record's key. */
  List<Object> key(Flow flow) {
    List<Object> key = new ArrayList<>(parts.length);
    for (int i = 0; i < parts.length; i++) {
      KeyPart part = parts[i];
      key.add(
          labels[i] != null
              ? labels[i].of(part.field(), flow)
              : switch (part.field()) {
                case SRC_IP -> text(part, flow.v6, flow.srcHigh, flow.srcLow);
                case DST_IP -> text(part, flow.v6, flow.dstHigh, flow.dstLow);
                default -> boxed(flow.number(part.field()));
              });
    }
    return key;
  }

  private static Object boxed(long number) {
    return number <= Integer.MAX_VALUE ? (Object) (int) number : (Object) number;
  }

  private static long withLabel(long print, String label) {
    long all = with(print, label.length());
    for (int i = 0; i < label.length(); i++) {
      all = with(all, label.charAt(i));
    }
    return all;
  }

  private static String text(KeyPart part, boolean v6, long high, long low) {
    int length = v6 ? part.v6Length() : part.v4Length();
    IPAddress address =
        v6
            ? new IPv6Address(Flow.leading(high, length), Flow.leading(low, length - 64))
            : new IPv4Address((int) (Flow.leading(high, length) >>> 32));
    boolean mapped = v6 && address.toIPv6().isIPv4Mapped();
    return (mapped ? address.toIPv6().toMixedString() : address.toCanonicalString())
        + (part.asPrefix() ? "/" + length : "");
  }

  private static long withAddress(long print, KeyPart part, boolean v6, long high, long low) {
    if (!v6) {
      return with(print, Flow.leading(high, part.v4Length()) + 4);
    }
    long first = with(print, Flow.leading(high, part.v6Length()));
    return with(first + 6, Flow.leading(low, part.v6Length() - 64));
  }

  /** MurmurHash3's finaliser. */
  private static long with(long print, long word) {
    long z = (print ^ word) + 0x2545F4914F6CDD1DL;
    z = (z ^ z >>> 33) * 0xFF51AFD7ED558CCDL;
    z = (z ^ z >>> 33) * 0xC4CEB9FE1A85EC53L;
    return z ^ z >>> 33;
  }
}
