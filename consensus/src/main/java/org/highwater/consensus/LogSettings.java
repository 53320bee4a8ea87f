package org.highwater.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.highwater.core.catalog.Member;
import org.highwater.wire.tls.Credentials;

/**
 * How one coordinator takes part in the log.
 *
 * @param dataDir the coordinator's data directory; the log keeps its files in {@code log/} there
 * @param listen the host to bind to, if not the host of this member's log address
 * @param members those that the configuration file names, this one included. They form a new
 *     cluster; afterwards they are only where to look for it.
 * @param revoked whether to refuse the certificate with this serial number, beside those that the
 *     cluster has revoked
 * @param markDir a directory on tmpfs, outside the data directory, for the durability mark
 */
public record LogSettings(
    String name,
    Path dataDir,
    Optional<String> listen,
    List<Member> members,
    Credentials credentials,
    Predicate<BigInteger> revoked,
    Path markDir) {

  public LogSettings {
    members = List.copyOf(members);
    if (members.stream().noneMatch(member -> member.name().equals(name))) {
      throw new IllegalArgumentException(name + " is not among the coordinators");
    }
  }

  /** With the mark in its default directory. */
  public LogSettings(
      String name,
      Path dataDir,
      Optional<String> listen,
      List<Member> members,
      Credentials credentials,
      Predicate<BigInteger> revoked) {
    this(name, dataDir, listen, members, credentials, revoked, defaultMarkDir());
  }

  public Member self() {
    return members.stream().filter(member -> member.name().equals(name)).findFirst().orElseThrow();
  }

  /** The voters that the configuration file names. */
  public Set<String> voters() {
    return members.stream().filter(Member::voter).map(Member::name).collect(Collectors.toSet());
  }

  /** The runtime directory that systemd gives a service, or else one in shared memory. */
  public static Path defaultMarkDir() {
    String given = System.getenv("RUNTIME_DIRECTORY");
    return given == null || given.isEmpty()
        ? Path.of("/dev/shm", "highwater-" + System.getProperty("user.name"))
        : Path.of(given.split(":", 2)[0]);
  }

  /** Where that coordinator keeps its mark. Without the file, its next start counts as a reboot. */
  public static Path markFile(Path markDir, String name, Path dataDir) {
    byte[] path = dataDir.toAbsolutePath().normalize().toString().getBytes(UTF_8);
    return markDir.resolve(name + "-" + UUID.nameUUIDFromBytes(path) + ".mark");
  }
}
