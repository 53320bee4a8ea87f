package org.highwater.identity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.crypto.params.AsymmetricKeyParameter;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.crypto.util.PrivateKeyInfoFactory;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;
import org.highwater.wire.disk.DurableFiles;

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
    createParent(file);
    DurableFiles.write(file, encode(List.of(new PemObject(CERTIFICATE, certificate.getEncoded()))));
  }

  static void writeKey(Path file, AsymmetricKeyParameter key, List<PemObject> after)
      throws IOException {
    createParent(file);
    List<PemObject> blocks = new ArrayList<>(after);
    blocks.addFirst(
        new PemObject(KEY, PrivateKeyInfoFactory.createPrivateKeyInfo(key).getEncoded()));
    DurableFiles.writePrivate(file, encode(blocks));
  }

  /** The contents of the file's blocks of this type. */
  static List<byte[]> readAll(Path file, String type) throws IOException {
    Matcher block =
        Pattern.compile("-----BEGIN " + type + "-----([^-]*)-----END")
            .matcher(Files.readString(file, ISO_8859_1));
    try {
      return block.results().map(one -> Base64.getMimeDecoder().decode(one.group(1))).toList();
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": damaged PEM", e);
    }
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

  private static void createParent(Path file) throws IOException {
    DurableFiles.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
  }

  private static byte[] encode(List<PemObject> blocks) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      for (PemObject block : blocks) {
        writer.writeObject(block);
      }
    }
    return text.toString().getBytes(ISO_8859_1);
  }
}
