package org.highwater.identity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.crypto.params.AsymmetricKeyParameter;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.crypto.util.PrivateKeyInfoFactory;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** Certificates and PKCS #8 keys as PEM files. A key is never readable by other users. */
final class Pem {
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String KEY = "PRIVATE KEY";

  private Pem() {}

  static X509CertificateHolder readCertificate(Path file) throws IOException {
    return new X509CertificateHolder(read(file, CERTIFICATE));
  }

  static AsymmetricKeyParameter readKey(Path file) throws IOException {
    return PrivateKeyFactory.createKey(read(file, KEY));
  }

  static void writeCertificate(Path file, X509CertificateHolder certificate) throws IOException {
    write(file, CERTIFICATE, certificate.getEncoded(), "rw-r--r--");
  }

  static void writeKey(Path file, AsymmetricKeyParameter key) throws IOException {
    write(file, KEY, PrivateKeyInfoFactory.createPrivateKeyInfo(key).getEncoded(), "rw-------");
  }

  private static byte[] read(Path file, String type) throws IOException {
    try (PemReader reader = new PemReader(Files.newBufferedReader(file, ISO_8859_1))) {
      PemObject object = reader.readPemObject();
      if (object == null || !object.getType().equals(type)) {
        throw new IOException(file + ": no " + type + " in PEM form");
      }
      return object.getContent();
    } catch (DecoderException e) {
      throw new IOException(file + ": damaged PEM", e);
    }
  }

  private static void write(Path file, String type, byte[] der, String mode) throws IOException {
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
    }
    Path draft = directory.resolve(file.getFileName() + ".new");
    Files.deleteIfExists(draft);
    Files.createFile(
        draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
    try (PemWriter writer = new PemWriter(Files.newBufferedWriter(draft, ISO_8859_1))) {
      writer.writeObject(new PemObject(type, der));
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
