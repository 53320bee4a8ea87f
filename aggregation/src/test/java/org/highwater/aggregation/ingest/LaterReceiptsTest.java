package org.highwater.aggregation.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.catalog.Receipts;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaterReceiptsTest implements Receipts {
  private final CompletableFuture<Void> read = new CompletableFuture<>();
  private long applied = 9;

  /** T-701. */
  @ParameterizedTest(name = "the read succeeds: {0}, up to entry {1}")
  @CsvSource({"true, 10, 0", "false, 9, 0", "true, 9, 1"})
  void aLogIsOldOnlyIfItStillLacksTheEntryAfterARead(boolean succeeds, long end, int witnesses) {
    LaterReceipts later = new LaterReceipts(this);
    later.suspect(0, new Receipt(7, 1, 10, List.of()));
    assertThat(later.check()).isEmpty();
    assertThat(later.check()).isEmpty();

    later.suspect(1, new Receipt(7, 1, 11, List.of()));
    applied = end;
    if (succeeds) {
      read.complete(null);
    } else {
      read.completeExceptionally(new TimeoutException());
    }
    assertThat(later.check().stream()).hasSize(witnesses);
  }

  @Override
  public boolean isGenuine(Receipt shown) {
    return true;
  }

  @Override
  public Receipt latest() {
    return new Receipt(7, 1, applied, List.of());
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return read;
  }
}
