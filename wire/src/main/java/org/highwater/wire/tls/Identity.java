package org.highwater.wire.tls;

import java.math.BigInteger;
import java.security.cert.X509Certificate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Who a certificate speaks for. Its subject is {@code CN=switch-<id>,OU=switch} or {@code
 * CN=<name>,OU=coordinator}. A switch that may report a router's samples of 1 packet in n has
 * {@code OU=switch-sampled-<n>}. A second collector of a router's exports has {@code
 * CN=switch-<id>-standby}.
 *
 * @param serial that of its key's first certificate: see {@link Serials}
 * @param maxSamplingRate the largest n that a switch may claim; 1 if it must see every packet
 */
public record Identity(Role role, String name, BigInteger serial, int maxSamplingRate) {
  private static final String SWITCH_PREFIX = "switch-";
  private static final String STANDBY_SUFFIX = "-standby";
  private static final Pattern SUBJECT =
      Pattern.compile(
          "CN=(switch-(?:0|[1-9][0-9]{0,6})(?:-standby)?),OU=switch(?:-sampled-([1-9][0-9]{0,8}))?|CN=([\\w.-]+),OU=coordinator");

  /** The two kinds of node. */
  public enum Role {
    SWITCH,
    COORDINATOR
  }

  public Identity(Role role, String name, BigInteger serial) {
    this(role, name, serial, 1);
  }

  public static Identity of(SSLSession session) throws SSLPeerUnverifiedException {
    return of((X509Certificate) session.getPeerCertificates()[0]);
  }

  public static Identity of(X509Certificate certificate) throws SSLPeerUnverifiedException {
    String subject = certificate.getSubjectX500Principal().getName();
    Matcher match = SUBJECT.matcher(subject);
    if (!match.matches()) {
      throw new SSLPeerUnverifiedException("neither a switch nor a coordinator: " + subject);
    }
    BigInteger serial = Serials.first(certificate.getSerialNumber());
    int maxSamplingRate = match.group(2) == null ? 1 : Integer.parseInt(match.group(2));
    return match.group(1) != null
        ? new Identity(Role.SWITCH, match.group(1), serial, maxSamplingRate)
        : new Identity(Role.COORDINATOR, match.group(3), serial);
  }

  /** Only for a switch. */
  public int switchId() {
    int end = name.length() - (isStandbyCollector() ? STANDBY_SUFFIX.length() : 0);
    return Integer.parseInt(name, SWITCH_PREFIX.length(), end, 10);
  }

  /** Only for a switch. Whether it is the second of two that get all of one router's exports. */
  public boolean isStandbyCollector() {
    return name.endsWith(STANDBY_SUFFIX);
  }

  /** Also that of its certificate's and its key's files. */
  public static String switchName(int id, boolean isStandbyCollector) {
    return SWITCH_PREFIX + id + (isStandbyCollector ? STANDBY_SUFFIX : "");
  }
}
