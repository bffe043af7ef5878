package io.tierflow.node.security;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.google.common.cache.CacheBuilder;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The provider's signing keys. A thread of its own fetches them, so no call waits for the provider.
 * The last ones stay valid through an outage, and are stored for the next process. Thread-safe. See
 * journal/access.md.
 */
final class ProviderKeys implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ProviderKeys.class);
  private static final String FILE_NAME = "oidc-keys";

  /** Bounds the time for which a key is accepted after the provider has withdrawn it. */
  private static final Duration MAX_FETCH_INTERVAL = Duration.ofMinutes(1);

  /** Bounds the load that tokens with invented key ids put on the provider. */
  private static final Duration MIN_FETCH_INTERVAL = Duration.ofSeconds(1);

  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int MAX_DOCUMENT_BYTES = 1 << 20;
  private static final int MAX_MISSING_KEY_COUNT = 256;

  private final String issuer;
  private final ResourceRetriever retriever =
      new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_DOCUMENT_BYTES);
  private final Semaphore fetchRequests = new Semaphore(0);
  private final AtomicLong startedFetchCount = new AtomicLong();

  /**
   * For each key that was missing recently, the first fetch that starts after its first use. While
   * there is any, fetches are as frequent as permitted, since a provider can publish a key late.
   */
  private final ConcurrentMap<String, Long> fetchNumberByMissingId =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_MISSING_KEY_COUNT)
          .expireAfterAccess(MAX_FETCH_INTERVAL)
          .<String, Long>build()
          .asMap();

  private volatile Snapshot snapshot = new Snapshot(new JWKSet(), 0);
  private volatile boolean hasFailed;
  private volatile boolean isClosed;

  /** {@code keys} is the same instance for as long as the keys do not change. */
  record Snapshot(JWKSet keys, long fetchNumber) {}

  ProviderKeys(String issuer) {
    this.issuer = issuer;
  }

  void start(Path dataDirectory) {
    Path file = dataDirectory.resolve(FILE_NAME);
    try {
      Map<String, Object> document =
          Files.exists(file) ? JSONObjectUtils.parse(Files.readString(file)) : Map.of();
      if (issuer.equals(document.get("issuer"))) {
        snapshot = new Snapshot(JWKSet.parse(document), 0);
      }
    } catch (IOException | ParseException failure) {
      LOG.warn("Cannot read the stored keys of {}: {}", issuer, failure.toString());
    }
    Thread.ofPlatform().daemon().name("oidc-keys").start(() -> runFetches(file));
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  boolean hasLastFetchFailed() {
    return hasFailed;
  }

  /**
   * Returns whether {@code searched}, which lacks the key, may be older than it. If so, a fetch
   * follows. Otherwise the provider does not have that key.
   */
  boolean requestKey(Snapshot searched, String keyId) {
    long requiredNumber =
        fetchNumberByMissingId.computeIfAbsent(keyId, _ -> startedFetchCount.get() + 1);
    boolean isPending = searched.fetchNumber() < requiredNumber;
    if (isPending && fetchRequests.availablePermits() == 0) {
      fetchRequests.release();
    }
    return isPending;
  }

  private void runFetches(Path file) {
    try {
      while (!isClosed) {
        fetchRequests.drainPermits();
        updateKeys(file);
        Thread.sleep(MIN_FETCH_INTERVAL);
        // Unlike isEmpty, the iterator omits expired entries.
        if (!fetchNumberByMissingId.keySet().iterator().hasNext()) {
          var _ = fetchRequests.tryAcquire(MAX_FETCH_INTERVAL.toSeconds(), TimeUnit.SECONDS);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void updateKeys(Path file) {
    long fetchNumber = startedFetchCount.incrementAndGet();
    try {
      JWKSet keys = fetchKeys();
      boolean hasChanged = !keys.equals(snapshot.keys());
      snapshot = new Snapshot(hasChanged ? keys : snapshot.keys(), fetchNumber);
      if (hasChanged || hasFailed) {
        LOG.info("The provider {} has {} keys", issuer, keys.size());
        Map<String, Object> document = keys.toJSONObject();
        document.put("issuer", issuer);
        Path temporaryFile = file.resolveSibling(FILE_NAME + ".tmp");
        Files.writeString(
            temporaryFile, JSONObjectUtils.toJSONString(document), CREATE, TRUNCATE_EXISTING, SYNC);
        Files.move(temporaryFile, file, ATOMIC_MOVE);
      }
      hasFailed = false;
    } catch (IOException | ParseException | RuntimeException failure) {
      if (!hasFailed) {
        LOG.warn(
            "Cannot update the keys of {}, so the last ones stay: {}", issuer, failure.toString());
      }
      hasFailed = true;
    }
  }

  private JWKSet fetchKeys() throws IOException, ParseException {
    Map<String, Object> discovery =
        JSONObjectUtils.parse(
            fetchDocument(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration"));
    if (!issuer.equals(discovery.get("issuer"))) {
      throw new IOException("oidc-issuer must be its own name, " + discovery.get("issuer"));
    }
    return parseSupportedKeys(fetchDocument(Objects.toString(discovery.get("jwks_uri"))));
  }

  /** RFC 7517, section 5: a key that cannot be parsed must not hide the withdrawal of another. */
  private static JWKSet parseSupportedKeys(String document) throws ParseException {
    Map<String, Object>[] entries =
        JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(document), "keys");
    if (entries == null) {
      throw new ParseException("The document at jwks_uri has no array 'keys'", 0);
    }
    List<JWK> keys = new ArrayList<>();
    for (Map<String, Object> entry : entries) {
      try {
        keys.add(JWK.parse(entry));
      } catch (ParseException | RuntimeException failure) {
        LOG.debug("A key of the provider is not supported", failure);
      }
    }
    return new JWKSet(keys).toPublicJWKSet();
  }

  private String fetchDocument(String url) throws IOException {
    if (!OidcSettings.PROTECTED_URL.matcher(url).matches()) {
      throw new IOException(url + " is no https:// URL");
    }
    return retriever.retrieveResource(URI.create(url).toURL()).getContent();
  }

  @Override
  public void close() {
    isClosed = true;
    fetchRequests.release();
  }
}
