package org.highwater.wire.tls;

import java.math.BigInteger;
import java.security.cert.X509Certificate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Who a certificate speaks for. Its subject is {@code CN=switch-<id>,OU=switch} or {@code
 * CN=<name>,OU=coordinator}.
 */
public record Identity(Role role, String name, BigInteger serial) {
  private static final Pattern SUBJECT =
      Pattern.compile("CN=(switch-(?:0|[1-9][0-9]{0,6})),OU=switch|CN=([\\w.-]+),OU=coordinator");

  /** The two kinds of node. */
  public enum Role {
    SWITCH,
    COORDINATOR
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
    return match.group(1) != null
        ? new Identity(Role.SWITCH, match.group(1), certificate.getSerialNumber())
        : new Identity(Role.COORDINATOR, match.group(2), certificate.getSerialNumber());
  }

  /** Only for a switch. */
  public int switchId() {
    return Integer.parseInt(name.substring("switch-".length()));
  }
}
