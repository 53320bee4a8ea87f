package org.highwater.lab.launch;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.BitSet;

/** Asks one coordinator how far the cluster has come up. No reply means "not yet". */
record ApiProbe(String api, String token) {
  private static final int TIMEOUT_MS = 5_000;

  boolean isReady() {
    return serves("/readyz");
  }

  /** It may still be waiting to hear the switches' clocks. */
  boolean hasCaughtUp() {
    return serves("/v1/queries");
  }

  private boolean serves(String path) {
    try {
      get(path);
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  BitSet connectedSwitches() {
    BitSet connected = new BitSet();
    try {
      for (JsonNode device : ClusterFile.JSON.readTree(get("/v1/devices")).path("devices")) {
        connected.set(device.path("id").asInt(), device.path("connected").asBoolean());
      }
    } catch (IOException notYet) {
      connected.clear();
    }
    return connected;
  }

  private byte[] get(String path) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) URI.create(api + path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MS);
    connection.setReadTimeout(TIMEOUT_MS);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    try (InputStream body = connection.getInputStream()) {
      return body.readAllBytes();
    }
  }
}
