package org.highwater.lab.recording;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.highwater.wire.disk.DurableFiles;

/**
 * Which recorded epoch is played in each real one.
 *
 * @param calmEpochs how many were recorded
 * @param eventEpoch the real epoch in which the recording's event begins; {@link #NEVER} for none
 * @param eventEpochs how long it lasts
 */
public record Playlist(long firstEpoch, long calmEpochs, long eventEpoch, long eventEpochs) {
  /** An epoch that never comes, and whose start is still a {@code long}. */
  public static final long NEVER = Long.MAX_VALUE / (2 * Epochs.LENGTH_MS);

  static final Playlist SILENCE = new Playlist(NEVER, 1, NEVER, 0);

  /** The calm epochs in turn, for ever. */
  public static Playlist calmFrom(long firstEpoch) {
    return new Playlist(firstEpoch, FleetRecording.CALM_EPOCHS, NEVER, 0);
  }

  public long recordedEpoch(long epoch) {
    long sinceEvent = epoch - eventEpoch;
    return sinceEvent < 0 || sinceEvent >= eventEpochs
        ? FleetRecording.FIRST_CALM_EPOCH + (epoch - firstEpoch) % calmEpochs
        : Math.min(FleetRecording.LAST_EPOCH, FleetRecording.EVENT_EPOCH + sinceEvent);
  }

  public void write(Path file) throws IOException {
    DurableFiles.write(
        file,
        (firstEpoch + " " + calmEpochs + " " + eventEpoch + " " + eventEpochs).getBytes(UTF_8));
  }

  static Playlist read(Path file) throws IOException {
    long[] numbers =
        Stream.of(Files.readString(file).split(" ")).mapToLong(Long::parseLong).toArray();
    return new Playlist(numbers[0], numbers[1], numbers[2], numbers[3]);
  }
}
