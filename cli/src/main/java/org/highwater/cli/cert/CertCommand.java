package org.highwater.cli.cert;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.highwater.cli.exit.CommandException;
import org.highwater.core.answer.DeviceSet;
import org.highwater.identity.AdminToken;
import org.highwater.identity.Authority;
import org.highwater.identity.NodeCertificate;
import org.highwater.wire.config.PemFiles;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code cert} command. Issue, rotate and revoke the certificates of switches and coordinators.
 */
@Command(
    name = "cert",
    description = "Issue, renew, rotate and revoke the certificates of switches and coordinators.",
    subcommands = {
      CertCommand.CreateAuthority.class,
      CertCommand.Issue.class,
      RenewCommand.class,
      RevokeCommand.class,
      CertCommand.Rotate.class,
      CertCommand.Show.class,
    })
public final class CertCommand {
  private static final String AUTHORITY = "The authority's directory.";

  @Command(name = "authority", description = "Create a new cluster's authority and first token.")
  static final class CreateAuthority implements Callable<Integer> {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = AUTHORITY)
    Path directory;

    @Override
    public Integer call() throws IOException {
      Authority.create(directory);
      Path tokenFile = directory.resolve("admin.token");
      String token = AdminToken.generateInto(tokenFile);
      System.out.printf(
          """
          %s  goes on every node
          %s  stays here: whoever has it can join the cluster
          %s  is the first administrator's token

          For the coordinators' configuration:
          admin_token_sha256: "%s"
          """,
          directory.resolve("ca.pem"),
          directory.resolve("ca.key"),
          tokenFile,
          AdminToken.sha256(token));
      return 0;
    }
  }

  /** Who signs, and for how long. */
  static final class Signer {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = AUTHORITY)
    Path directory;

    @Option(names = "--days", paramLabel = "N", description = "How long it is valid.")
    int days = 365;

    @Option(
        names = "--max-sampling-rate",
        paramLabel = "N",
        description =
            "Lets a switch report a router's samples of as few as 1 packet in N. Without it, a new"
                + " switch must see every packet, and a rotated one keeps its rate.")
    Integer maxSamplingRate;

    int maxSamplingRateOr(int otherwise) {
      return maxSamplingRate == null ? otherwise : maxSamplingRate;
    }

    Authority load() throws IOException {
      if (days < 1) {
        throw new CommandException(ExitCode.USAGE, "--days must be at least 1");
      }
      return Authority.load(directory).validFor(Duration.ofDays(days));
    }
  }

  @Command(
      name = "issue",
      description = "Write NAME.pem and NAME.key for switches or a coordinator.")
  static final class Issue implements Callable<Integer> {
    @Mixin Signer signer;

    @Option(names = "--switches", paramLabel = "IDS", description = "Such as 7, or 0-3999.")
    String switches;

    @Option(
        names = "--standby",
        description = "With --switches: for a second collector of the same routers' exports.")
    boolean standby;

    @Option(
        names = "--coordinator",
        paramLabel = "NAME",
        description = "Its name in the configuration.")
    String coordinator;

    @Option(
        names = "--host",
        split = ",",
        paramLabel = "HOST",
        description = "The names and addresses by which the coordinator is reached.")
    List<String> hosts = new ArrayList<>();

    @Option(
        names = "--out",
        paramLabel = "DIR",
        description = "Default: the authority's directory.")
    Path out;

    @Override
    public Integer call() throws IOException {
      if ((switches == null) == (coordinator == null) || (coordinator == null) != hosts.isEmpty()) {
        throw new CommandException(ExitCode.USAGE, "give --switches, or --coordinator with --host");
      }
      if (standby && switches == null) {
        throw new CommandException(ExitCode.USAGE, "--standby goes with --switches");
      }
      Authority authority = signer.load();
      Path into = out == null ? signer.directory : out;
      if (coordinator != null) {
        refuseToReplace(into.resolve(coordinator + ".pem"));
        show(authority.issueCoordinator(coordinator, hosts, into).certificate());
        return 0;
      }
      int[] ids = DeviceSet.parse(switches).stream().toArray();
      for (int id : ids) {
        refuseToReplace(into.resolve(Identity.switchName(id, standby) + ".pem"));
      }
      for (int id : ids) {
        show(authority.issueSwitch(id, standby, signer.maxSamplingRateOr(1), into).certificate());
      }
      return 0;
    }

    private static void refuseToReplace(Path file) {
      if (Files.exists(file)) {
        throw new CommandException(file + " exists: use 'cert rotate' to replace it");
      }
    }
  }

  @Command(
      name = "rotate",
      description = {
        "Replace certificates and their keys with new ones, and their copies under DIR too.",
        "An old one stays valid until it is revoked, and is kept as NAME-SERIAL.old for that."
      })
  static final class Rotate implements Callable<Integer> {
    @Mixin Signer signer;

    @Parameters(arity = "1..*", paramLabel = "NAME.pem")
    List<Path> files;

    @Override
    public Integer call() throws IOException {
      Authority authority = signer.load();
      Map<String, Credentials> rotated = new HashMap<>();
      for (Path file : files) {
        NodeCertificate old = NodeCertificate.read(file);
        int rate = signer.maxSamplingRateOr(old.identity().maxSamplingRate());
        Credentials next = authority.rotate(file, rate);
        rotated.put(String.valueOf(next.certificate().getFileName()), next);
        show(next.certificate());
      }
      replaceCopies(rotated);
      return 0;
    }

    /**
     * The folders that get deployed have copies. One is replaced if it is of any certificate that
     * was rotated away, so a second run finishes a first one that was cut short.
     */
    private void replaceCopies(Map<String, Credentials> rotated) throws IOException {
      for (Path copy : DurableFiles.tree(signer.directory.toRealPath())) {
        Credentials next = rotated.get(String.valueOf(copy.getFileName()));
        if (next != null
            && Files.exists(
                next.certificate()
                    .resolveSibling(Authority.keptName(NodeCertificate.read(copy).identity())))) {
          Path key = copy.resolveSibling(next.key().getFileName());
          if (Files.exists(key)) {
            DurableFiles.writePrivate(key, Files.readAllBytes(next.key()));
          }
          DurableFiles.write(copy, Files.readAllBytes(next.certificate()));
          System.err.println("Replaced " + copy + " too.");
        }
      }
    }
  }

  @Command(name = "show", description = "Show whose a certificate is, its serial and its expiry.")
  static final class Show implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "NAME.pem")
    List<Path> files;

    @Override
    public Integer call() throws IOException {
      for (Path file : files) {
        show(file);
      }
      return 0;
    }
  }

  private static void show(Path file) throws IOException {
    X509Certificate any = PemFiles.certificate(file);
    if (any.getBasicConstraints() >= 0) {
      System.out.println("authority  expires " + any.getNotAfter().toInstant());
      return;
    }
    NodeCertificate certificate = NodeCertificate.read(file);
    int rate = certificate.identity().maxSamplingRate();
    String line =
        String.join(
            "  ",
            certificate.identity().name(),
            "serial " + serial(certificate),
            "expires " + certificate.expires(),
            rate > 1 ? "samples of 1 in up to " + rate : String.join(",", certificate.hosts()));
    System.out.println(line.strip());
  }

  static String serial(NodeCertificate certificate) {
    return certificate.identity().serial().toString(16);
  }
}
