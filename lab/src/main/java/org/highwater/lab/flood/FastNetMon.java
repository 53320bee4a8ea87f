package org.highwater.lab.flood;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** FastNetMon Community, with a limit on each host's packets. */
public final class FastNetMon {

  private static final String SETTINGS =
      """
      disable_usage_report = on
      enable_api = off
      prometheus = off
      monitor_local_ip_addresses = off
      enable_connection_tracking = off
      process_incoming_traffic = on
      enable_ban = on
      ban_for_pps = on
      threshold_pps = %d
      average_calculation_time = %d
      speed_calculation_delay = 1
      networks_list_path = %3$s/networks
      white_list_path = %3$s/whitelist
      notify_script_path = %3$s/notify
      cli_stats_file_path = %3$s/stats
      cli_stats_ipv6_file_path = %3$s/stats6
      """;

  private static final String NOTIFY =
      """
      #!/bin/sh
      [ "$4" != ban ] || curl -s --noproxy '*' -d '{"alerts": [{"state": "firing", "key": {"dst_ip": "'"$1"'"}}]}' %s
      cat >/dev/null
      """;

  private static final long MAX_MEMORY_BYTES = 4L << 30;

  private FastNetMon() {}

  /** Has one that is started in this directory tell the webhook of each ban. */
  static void notifyAt(URI webhook, Path directory) throws IOException {
    Files.setPosixFilePermissions(
        Files.writeString(directory.resolve("notify"), NOTIFY.formatted(webhook)),
        PosixFilePermissions.fromString("rwx------"));
  }

  /**
   * @param averageSeconds over which it averages a host's rate; 5 is its default, and 1 its least
   * @param scheme capture, sflow or ipfix
   * @param where the card, or the port on loopback
   */
  public static Process start(
      Path directory, int thresholdPps, int averageSeconds, String scheme, String where)
      throws IOException {
    Files.writeString(directory.resolve("networks"), "198.18.0.0/15\n");
    // Through libpcap, since its own capture maps 256 MB for each card and each processor.
    String source =
        scheme.equals("capture")
            ? "pcap = on\ninterfaces = " + where + "\n"
            : "%1$s = on\n%1$s_host = 127.0.0.1\n%1$s_port = %2$s\n"
                .formatted(scheme.equals("sflow") ? scheme : "netflow", where);
    Path settings =
        Files.writeString(
            directory.resolve("fastnetmon.conf"),
            SETTINGS.formatted(thresholdPps, averageSeconds, directory) + source);
    return new ProcessBuilder(
            "prlimit",
            "--as=" + MAX_MEMORY_BYTES,
            "fastnetmon",
            "--disable_pid_logic",
            "--log_to_console",
            "--configuration_file",
            settings.toString())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("fastnetmon.log").toFile())
        .start();
  }
}
