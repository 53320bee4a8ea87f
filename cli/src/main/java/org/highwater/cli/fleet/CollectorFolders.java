package org.highwater.cli.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.highwater.agent.config.SwitchConfig;
import org.highwater.identity.Authority;
import org.highwater.identity.NodeCertificate;
import org.highwater.wire.config.ConfigException;
import org.highwater.wire.config.Setting;
import org.highwater.wire.disk.DurableFiles;
import org.yaml.snakeyaml.Yaml;

/**
 * Issues the certificates that a fleet's routers lack, and writes a folder for each collector with
 * all that its switch process needs. A file that is right already is not touched.
 */
final class CollectorFolders {
  private static final String CONFIGURATION = "switch.yaml";
  private static final Set<String> LISTS =
      Set.of("exporters", "edge_interfaces", "core_interfaces", "families");

  private final Path directory;
  private final Authority authority;

  /**
   * @param directory the authority's
   */
  CollectorFolders(Path directory) throws IOException {
    this.directory = directory;
    authority = Authority.load(directory);
  }

  /** Refuses a row whose switch could not start. */
  static void check(FleetFile fleet) {
    Map<List<Object>, Integer> senders = new HashMap<>();
    for (FleetFile.Router router : fleet.withStandbys()) {
      if (router.collector().isEmpty()) {
        continue;
      }
      try {
        Setting source = Setting.of("router " + router.id(), sourceOf(router));
        SwitchConfig.checkSource(source);
        if (router.isStandby()) {
          SwitchConfig.checkForStandby(source.get("from"));
        }
      } catch (ConfigException e) {
        throw fleet.wrong(router, String.valueOf(e.getMessage()));
      }
      String from = router.source().getOrDefault("from", "");
      if (from.startsWith("sflow://") && router.maxSamplingRate().isEmpty()) {
        throw fleet.wrong(router, "sFlow is sampled, so it needs max_sampling_rate");
      }
      for (String exporter : items(router.source().getOrDefault("exporters", ""))) {
        Integer other = senders.put(List.of(router.collector(), from, exporter), router.id());
        if (other != null && from.contains("://")) {
          throw fleet.wrong(
              router, "router " + other + " has the same collector, from and exporter");
        }
      }
    }
  }

  /**
   * Issues one where there is none, or it is revoked, expired or for another rate. Returns how
   * many.
   */
  int issueCertificates(FleetFile fleet, Set<BigInteger> revoked) throws IOException {
    int issued = 0;
    // A row that states no rate keeps its certificate's, and a new standby gets the same.
    Map<Integer, Integer> rates = new HashMap<>();
    for (FleetFile.Router router : fleet.withStandbys()) {
      Path file = directory.resolve(router.fileName() + ".pem");
      int rate = router.maxSamplingRate().orElse(rates.getOrDefault(router.id(), 1));
      if (Files.exists(file)) {
        NodeCertificate present = NodeCertificate.read(file);
        rate = router.maxSamplingRate().orElse(present.identity().maxSamplingRate());
        rates.put(router.id(), rate);
        if (rate == present.identity().maxSamplingRate()
            && !revoked.contains(present.identity().serial())
            && present.expires().isAfter(Instant.now())) {
          continue;
        }
        authority.rotate(file, rate);
      } else {
        authority.issueSwitch(router.id(), router.isStandby(), rate, directory);
      }
      issued++;
    }
    return issued;
  }

  /** Returns the folders that have changed. */
  List<Path> write(FleetFile fleet, List<String> coordinators) throws IOException {
    Map<String, List<FleetFile.Router>> byCollector =
        fleet.withStandbys().stream()
            .filter(router -> !router.collector().isEmpty())
            .collect(
                Collectors.groupingBy(
                    FleetFile.Router::collector, TreeMap::new, Collectors.toList()));
    List<Path> changed = new ArrayList<>();
    for (Map.Entry<String, List<FleetFile.Router>> collector : byCollector.entrySet()) {
      Path folder = directory.resolve("collectors").resolve(collector.getKey());
      if (fill(folder, filesOf(collector.getValue(), coordinators))) {
        changed.add(folder);
      }
    }
    return changed;
  }

  /** Empties the folders of the collectors that have lost their last router, and names those. */
  List<String> emptyUnused(FleetFile fleet) throws IOException {
    Path all = directory.resolve("collectors");
    List<String> emptied = new ArrayList<>();
    if (fleet.hasCollectors() && Files.isDirectory(all)) {
      for (Path folder : DurableFiles.children(all)) {
        String name = String.valueOf(folder.getFileName());
        if (Files.exists(folder.resolve(CONFIGURATION))
            && fleet.withStandbys().stream().noneMatch(router -> router.collector().equals(name))) {
          fill(folder, Map.of());
          DurableFiles.delete(folder.resolve(CONFIGURATION));
          emptied.add(name);
        }
      }
    }
    return emptied;
  }

  /** The configuration comes last, since a switch may be following it. */
  private Map<String, byte[]> filesOf(List<FleetFile.Router> routers, List<String> coordinators)
      throws IOException {
    List<String> copied = new ArrayList<>(List.of(Authority.CERTIFICATE_FILE));
    List<Map<String, Object>> entries = new ArrayList<>();
    for (FleetFile.Router router : routers) {
      String name = router.fileName();
      copied.addAll(List.of(name + ".key", name + ".pem"));
      Map<String, Object> entry = new LinkedHashMap<>();
      entry.put("certificate", name + ".pem");
      entry.put("key", name + ".key");
      entry.putAll(sourceOf(router));
      entries.add(entry);
    }
    Map<String, byte[]> files = new LinkedHashMap<>();
    for (String name : copied) {
      files.put(name, Files.readAllBytes(directory.resolve(name)));
    }
    Map<String, Object> config = new LinkedHashMap<>();
    config.put("tls", Map.of("authority", Authority.CERTIFICATE_FILE));
    config.put("coordinators", coordinators);
    config.put("routers", entries);
    String heading = "# \"highwater fleet apply\" writes this file, and overwrites any edit.\n";
    files.put(CONFIGURATION, (heading + new Yaml().dump(config)).getBytes(UTF_8));
    return files;
  }

  private static boolean fill(Path folder, Map<String, byte[]> files) throws IOException {
    DurableFiles.createDirectories(folder);
    boolean changed = false;
    for (Map.Entry<String, byte[]> each : files.entrySet()) {
      Path file = folder.resolve(each.getKey());
      if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), each.getValue())) {
        changed = true;
        if (each.getKey().endsWith(".key")) {
          DurableFiles.writePrivate(file, each.getValue());
        } else {
          DurableFiles.write(file, each.getValue());
        }
      }
    }
    for (Path file : DurableFiles.children(folder)) {
      String name = String.valueOf(file.getFileName());
      if (name.matches("switch-[0-9]+(-standby)?\\.(key|pem)") && !files.containsKey(name)) {
        DurableFiles.delete(file);
      }
    }
    return changed;
  }

  private static Map<String, Object> sourceOf(FleetFile.Router router) {
    Map<String, Object> source = new LinkedHashMap<>();
    router.source().forEach((key, cell) -> source.put(key, valueOf(key, cell)));
    return source;
  }

  /** Spreadsheets write TRUE and FALSE. */
  private static Object valueOf(String key, String cell) {
    if (cell.matches("(?i)true|false")) {
      return Boolean.parseBoolean(cell);
    }
    return LISTS.contains(key) && !cell.matches("all|none") ? items(cell) : cell;
  }

  private static List<String> items(String cell) {
    return List.of(cell.split("[\\s,;]+"));
  }
}
