package org.highwater.identity;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.nist.NISTObjectIdentifiers;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.generators.ECKeyPairGenerator;
import org.bouncycastle.crypto.params.AsymmetricKeyParameter;
import org.bouncycastle.crypto.params.ECKeyGenerationParameters;
import org.bouncycastle.crypto.params.ECNamedDomainParameters;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.bc.BcECContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.revocation.Revocation;
import org.highwater.wire.config.PemFiles;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.RevocationSignatures;
import org.highwater.wire.tls.Serials;

/**
 * A cluster's certificate authority: {@code ca.pem} and {@code ca.key} in one directory. It writes
 * {@code <name>.pem} and {@code <name>.key} for each node, replacing any earlier pair. Thread-safe.
 */
public final class Authority {
  public static final String CERTIFICATE_FILE = "ca.pem";
  private static final String KEY_FILE = "ca.key";

  /** Ten years, since replacing the authority means replacing every certificate. */
  private static final Duration OWN_VALIDITY = Duration.ofDays(3653);

  /** A year, by convention. {@code --days} overrides it. */
  private static final Duration DEFAULT_VALIDITY = Duration.ofDays(365);

  /** Far coarser than any rate at which samples give a useful bound. */
  private static final int MAX_SAMPLING_RATE = 1 << 24;

  /** So that a node whose clock is behind accepts a new certificate. */
  private static final Duration BACKDATING = Duration.ofHours(1);

  static final ECNamedDomainParameters P256 =
      new ECNamedDomainParameters(
          SECObjectIdentifiers.secp256r1, CustomNamedCurves.getByName("secp256r1"));
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;
  private final X509CertificateHolder certificate;
  private final AsymmetricKeyParameter key;
  private final Duration validity;

  private Authority(
      Path directory,
      X509CertificateHolder certificate,
      AsymmetricKeyParameter key,
      Duration validity) {
    this.directory = directory;
    this.certificate = certificate;
    this.key = key;
    this.validity = validity;
  }

  /** Refuses to replace an authority, since that would lock out every node. */
  public static Authority create(Path directory) throws IOException {
    Path keyFile = directory.resolve(KEY_FILE);
    if (isIn(directory)) {
      throw new FileAlreadyExistsException(
          keyFile.toString(), null, "an authority is already here");
    }
    AsymmetricCipherKeyPair pair = newKeyPair();
    X500Name name =
        new X500Name("CN=Highwater " + Serials.fresh(RANDOM).shiftRight(96).toString(16));
    X509v3CertificateBuilder draft =
        draft(name, name, pair, OWN_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
            .addExtension(
                Extension.subjectKeyIdentifier,
                false,
                new BcX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
    X509CertificateHolder certificate = sign(draft, pair.getPrivate());
    Pem.writeCertificate(directory.resolve(CERTIFICATE_FILE), certificate);
    Pem.writeKey(keyFile, pair.getPrivate(), List.of());
    return new Authority(directory, certificate, pair.getPrivate(), DEFAULT_VALIDITY);
  }

  public static boolean isIn(Path directory) {
    return Files.exists(directory.resolve(KEY_FILE));
  }

  public static Authority load(Path directory) throws IOException {
    return new Authority(
        directory,
        Pem.readCertificate(directory.resolve(CERTIFICATE_FILE)),
        Pem.readKey(directory.resolve(KEY_FILE)),
        DEFAULT_VALIDITY);
  }

  /** The same authority, issuing certificates that last this long instead of a year. */
  public Authority validFor(Duration validity) {
    return new Authority(directory, certificate, key, validity);
  }

  /** Reads what {@link AuthorityCipher} encrypted for this authority. */
  public String decrypt(byte[] message) throws IOException {
    return AuthorityCipher.decrypt(message, certificate, key);
  }

  /** Signs a revocation. Whoever holds the result can have every node refuse that certificate. */
  public Revocation revoke(BigInteger serial) throws IOException {
    return RevocationSignatures.sign(serial, PemFiles.key(directory.resolve(KEY_FILE)));
  }

  /** For a switch that sees every packet. */
  public Credentials issueSwitch(int id, Path into) throws IOException {
    return issueSwitch(id, 1, into);
  }

  /**
   * @param maxSamplingRate n, if the switch may report a router's samples of as few as 1 packet in
   *     n
   */
  public Credentials issueSwitch(int id, int maxSamplingRate, Path into) throws IOException {
    return issueSwitch(id, false, maxSamplingRate, into);
  }

  /** The same, or for the standby collector of that switch's router. */
  public Credentials issueSwitch(int id, boolean isStandbyCollector, int maxSamplingRate, Path into)
      throws IOException {
    if (maxSamplingRate < 1 || maxSamplingRate > MAX_SAMPLING_RATE) {
      throw new IllegalArgumentException("a sampling rate lies in 1-" + MAX_SAMPLING_RATE);
    }
    if (id < 0 || id >= DeviceSet.ID_LIMIT) {
      throw new IllegalArgumentException("a switch's id lies in 0-" + (DeviceSet.ID_LIMIT - 1));
    }
    String role = maxSamplingRate == 1 ? "switch" : "switch-sampled-" + maxSamplingRate;
    return issue(
        role,
        Identity.switchName(id, isStandbyCollector),
        List.of(),
        into,
        List.of(),
        KeyPurposeId.id_kp_clientAuth);
  }

  /**
   * @param hosts the names and IP addresses by which others reach it
   */
  public Credentials issueCoordinator(String name, Collection<String> hosts, Path into)
      throws IOException {
    if (!name.matches("[\\w.-]+") || name.equals("ca")) {
      throw new IllegalArgumentException(
          "'" + name + "' cannot name a coordinator: use letters, digits, '.', '_' and '-'");
    }
    IssuedCoordinators issued = new IssuedCoordinators(directory);
    List<Revocation> predecessors = new ArrayList<>();
    for (BigInteger serial : issued.serialsOf(name, into)) {
      predecessors.add(revoke(serial));
    }
    byte[] cipherKey = SecretsCipher.keyFrom(((ECPrivateKeyParameters) key).getD().toByteArray());
    Credentials files =
        issue(
            "coordinator",
            name,
            hosts,
            into,
            CoordinatorKeyFile.blocks(cipherKey, predecessors),
            KeyPurposeId.id_kp_serverAuth,
            KeyPurposeId.id_kp_clientAuth);
    issued.add(NodeCertificate.read(files.certificate()).identity());
    return files;
  }

  /**
   * Replaces one of this authority's certificates, and its key, with new ones for the same node.
   * The old one is kept as {@code <name>-<serial>.old}, so that it can be revoked.
   */
  public Credentials rotate(Path certificateFile) throws IOException {
    return rotate(
        certificateFile, NodeCertificate.read(certificateFile).identity().maxSamplingRate());
  }

  /** The same, but a switch is allowed another sampling rate. */
  public Credentials rotate(Path certificateFile, int maxSamplingRate) throws IOException {
    NodeCertificate old = NodeCertificate.read(certificateFile);
    if (!Pem.readCertificate(certificateFile).getIssuer().equals(certificate.getSubject())) {
      throw new IOException(certificateFile + ": issued by another authority");
    }
    Path into = requireNonNull(certificateFile.toAbsolutePath().getParent());
    DurableFiles.write(into.resolve(keptName(old.identity())), Files.readAllBytes(certificateFile));
    return switch (old.identity().role()) {
      case SWITCH ->
          issueSwitch(
              old.identity().switchId(),
              old.identity().isStandbyCollector(),
              maxSamplingRate,
              into);
      case COORDINATOR -> issueCoordinator(old.identity().name(), old.hosts(), into);
    };
  }

  /** The name of the file in which {@link #rotate} keeps that certificate. */
  public static String keptName(Identity old) {
    return old.name() + "-" + old.serial().toString(16) + ".old";
  }

  /** Whether less than a third of the certificate's life is left. */
  public static boolean isDueForRenewal(X509Certificate certificate) {
    Instant expires = certificate.getNotAfter().toInstant();
    return Instant.now().plus(lifeOf(certificate).dividedBy(3)).isAfter(expires);
  }

  private static Duration lifeOf(X509Certificate certificate) {
    return Duration.between(
        certificate.getNotBefore().toInstant().plus(BACKDATING),
        certificate.getNotAfter().toInstant());
  }

  /**
   * Signs one of this authority's certificates again, for the same key and as long a life.
   *
   * @throws IOException if it is not a node's, or another authority signed it
   */
  public X509Certificate renew(X509Certificate old) throws IOException {
    String name = Identity.of(old).name();
    X509CertificateHolder content;
    try {
      old.verify(PemFiles.certificate(certificate.getEncoded()).getPublicKey());
      content = new X509CertificateHolder(old.getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IOException("the certificate of " + name + " was issued by another authority", e);
    }
    Instant now = Instant.now();
    X509v3CertificateBuilder draft =
        new X509v3CertificateBuilder(
            content.getIssuer(),
            Serials.renewalOf(old.getSerialNumber(), RANDOM),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(lifeOf(old))),
            content.getSubject(),
            content.getSubjectPublicKeyInfo());
    for (ASN1ObjectIdentifier id : content.getExtensions().getExtensionOIDs()) {
      draft.addExtension(content.getExtension(id));
    }
    return PemFiles.certificate(sign(draft, key).getEncoded());
  }

  private Credentials issue(
      String role,
      String name,
      Collection<String> hosts,
      Path into,
      List<PemObject> afterKey,
      KeyPurposeId... purposes)
      throws IOException {
    AsymmetricCipherKeyPair pair = newKeyPair();
    X500Name subject =
        new X500NameBuilder().addRDN(BCStyle.OU, role).addRDN(BCStyle.CN, name).build();
    X509v3CertificateBuilder draft =
        draft(certificate.getSubject(), subject, pair, validity)
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new BcX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    if (!hosts.isEmpty()) {
      GeneralName[] names =
          hosts.stream().distinct().map(Authority::hostName).toArray(GeneralName[]::new);
      draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    Credentials files =
        new Credentials(
            directory.resolve(CERTIFICATE_FILE),
            into.resolve(name + ".pem"),
            into.resolve(name + ".key"));
    Pem.writeKey(files.key(), pair.getPrivate(), afterKey);
    Pem.writeCertificate(files.certificate(), sign(draft, key));
    return files;
  }

  private static GeneralName hostName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, AsymmetricCipherKeyPair pair, Duration validity)
      throws IOException {
    Instant now = Instant.now();
    SubjectPublicKeyInfo publicKey =
        SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(pair.getPublic());
    return new X509v3CertificateBuilder(
        issuer,
        Serials.fresh(RANDOM),
        Date.from(now.minus(BACKDATING)),
        Date.from(now.plus(validity)),
        subject,
        publicKey);
  }

  private static X509CertificateHolder sign(
      X509v3CertificateBuilder draft, AsymmetricKeyParameter key) throws IOException {
    try {
      return draft.build(
          new BcECContentSignerBuilder(
                  new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256),
                  new AlgorithmIdentifier(NISTObjectIdentifiers.id_sha256))
              .build(key));
    } catch (OperatorCreationException e) {
      throw new IOException("the authority's key cannot sign: " + e.getMessage(), e);
    }
  }

  private static AsymmetricCipherKeyPair newKeyPair() {
    ECKeyPairGenerator generator = new ECKeyPairGenerator();
    generator.init(new ECKeyGenerationParameters(P256, RANDOM));
    return generator.generateKeyPair();
  }
}
