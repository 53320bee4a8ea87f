package org.highwater.aggregation.rows;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.highwater.aggregation.store.Contribution;
import org.highwater.core.flow.InputSampling;

/** The contributions that a merge counts, by the number that marks their rows. Immutable. */
public final class Senders {
  /** Stands for the switch of a contribution that is not counted. */
  public static final int LEFT_OUT = -1;

  /** Counts every row, and knows no switch or rate. */
  public static final Senders EVERY = new Senders();

  /** The last stands for all that were decoded later. */
  private final int[] devices;

  private final InputSampling[] inputs;

  /**
   * @param counted whole and decoded
   */
  public Senders(EpochRows rows, List<Contribution> counted) {
    devices = new int[2 + counted.stream().mapToInt(rows::senderOf).max().orElse(-1)];
    inputs = new InputSampling[devices.length];
    Arrays.fill(devices, LEFT_OUT);
    for (Contribution each : counted) {
      devices[rows.senderOf(each)] = each.device();
      inputs[rows.senderOf(each)] = requireNonNull(each.seal()).sampling();
    }
  }

  private Senders() {
    devices = new int[] {0};
    inputs = new InputSampling[0];
  }

  private Senders(Senders all, IntPredicate keepsSender) {
    devices = new int[all.devices.length];
    Arrays.setAll(
        devices,
        sender ->
            all.devices[sender] != LEFT_OUT && keepsSender.test(sender)
                ? all.devices[sender]
                : LEFT_OUT);
    inputs = all.inputs;
  }

  /** Those whose switch passes the test. */
  public Senders only(IntPredicate keepsDevice) {
    return new Senders(this, sender -> keepsDevice.test(devices[sender]));
  }

  /** Those that the others do not count. Both are of the same rows. */
  public Senders minus(Senders others) {
    return new Senders(this, sender -> others.device(sender) == LEFT_OUT);
  }

  public boolean containsAll(Senders others) {
    for (int sender = 0; sender < others.devices.length; sender++) {
      if (others.devices[sender] != LEFT_OUT && device(sender) == LEFT_OUT) {
        return false;
      }
    }
    return true;
  }

  /** One of so many disjoint shares, which together are all. */
  public Senders share(int index, int shares) {
    return shares == 1 ? this : new Senders(this, sender -> sender % shares == index);
  }

  /** The sender's switch, or {@link #LEFT_OUT}. */
  public int device(int sender) {
    return devices[Math.min(sender, devices.length - 1)];
  }

  /** The rate in the seal of a sender that is counted. */
  public int samplingRate(int sender) {
    return inputs[sender].rate();
  }

  /** The jumbo bytes in that seal. */
  public long jumboBytes(int sender) {
    return inputs[sender].jumboBytes();
  }

  /**
   * 1 if a row's sender is counted and its value is below the cut, and else 0. It has no branch.
   */
  public int counts(RowFormat format, long[] words, int at, long cut) {
    return (int) ((format.value(words, at) - cut) >>> 63)
        & (~device(format.sender(words, at)) >>> 31);
  }

  public boolean countsAllBelow(int senders) {
    for (int sender = 0; sender < senders; sender++) {
      if (device(sender) == LEFT_OUT) {
        return false;
      }
    }
    return true;
  }

  public boolean countsAny() {
    return countsAnyBelow(devices.length);
  }

  public boolean countsAnyBelow(int senders) {
    for (int sender = 0; sender < Math.min(senders, devices.length); sender++) {
      if (devices[sender] != LEFT_OUT) {
        return true;
      }
    }
    return false;
  }
}
