package org.highwater.lab.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;

/** The files of a record, which can be checked again anywhere. */
public record RecordFiles(Path directory) {
  public static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

  public Path history() {
    return directory.resolve("history.jsonl.gz");
  }

  public Path faults() {
    return directory.resolve("faults.jsonl");
  }

  public Path report() {
    return directory.resolve("report.txt");
  }

  public void write(Run run) throws IOException {
    JSON.writeValue(directory.resolve("run.json").toFile(), run);
  }

  public void append(Fault fault) throws IOException {
    Files.writeString(
        faults(),
        JSON.writeValueAsString(fault) + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  Run readRun() throws IOException {
    return JSON.readValue(directory.resolve("run.json").toFile(), Run.class);
  }

  public List<Fault> readFaults() throws IOException {
    if (Files.notExists(faults())) {
      return List.of();
    }
    try (MappingIterator<Fault> faults =
        JSON.readerFor(Fault.class).readValues(faults().toFile())) {
      return faults.readAll();
    }
  }

  void readEntries(Consumer<Entry> consumer) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(history()), 1 << 16);
        MappingIterator<Entry> entries = JSON.readerFor(Entry.class).readValues(in)) {
      while (entries.hasNextValue()) {
        consumer.accept(entries.nextValue());
      }
    }
  }
}
