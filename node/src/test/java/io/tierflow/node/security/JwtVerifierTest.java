package io.tierflow.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.google.common.base.Splitter;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.grpc.Status;
import io.tierflow.gateway.connections.CallAccess;
import io.tierflow.gateway.connections.ExpiringToken;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Against a provider on loopback that serves only its discovery document and its keys. */
@Timeout(60)
@SuppressWarnings("NullAway.Init") // startProvider assigns the fields.
class JwtVerifierTest {
  private static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

  @TempDir Path directory;
  private final AtomicInteger fetchCount = new AtomicInteger();
  private volatile JWKSet publishedKeys;
  private volatile String otherKeysJson = "";
  private HttpServer provider;
  private String issuer;
  private ECKey key;
  private ProviderKeys providerKeys;
  private JwtVerifier verifier;
  private Instant now = START;

  @BeforeEach
  void startProvider() throws Exception {
    key = generateKey("first");
    publishedKeys = new JWKSet(key);
    provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    issuer = "http://127.0.0.1:" + provider.getAddress().getPort();
    String discovery = "{\"issuer\": \"%s\", \"jwks_uri\": \"%<s/keys\"}".formatted(issuer);
    provider.createContext("/.well-known/", exchange -> sendText(exchange, discovery));
    provider.createContext(
        "/keys",
        exchange -> {
          fetchCount.incrementAndGet();
          sendText(exchange, publishedKeys.toString().replace("[", "[" + otherKeysJson));
        });
    provider.start();
    startVerifier(issuer);
    waitUntil(() -> Files.exists(directory.resolve("oidc-keys")));
  }

  @AfterEach
  void stopProvider() {
    providerKeys.close();
    provider.stop(0);
  }

  @Test
  void onlyPrefixedNamesAreRoles() throws Exception {
    List<String> names = List.of("operator", "tierflow-reader", "tierflow-client", "tierflow-x");
    Identity expected =
        new Identity("id-1", "worker", Set.of(Role.CLIENT, Role.READER), START.plusSeconds(300));

    for (Object claim : List.of(names, String.join(" ", names))) {
      assertThat(verifier.verifyToken(signToken(key, createClaims().claim("roles", claim))))
          .isEqualTo(expected);
    }
    assertThat(verifier.verifyToken(signToken(key, createClaims())))
        .isEqualTo(new Identity("id-1", "worker", Set.of(), expected.expiry()));
  }

  @Test
  void refusesInvalidTokensWithoutAFetch() throws Exception {
    SignedJWT symmetric =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256).keyID("first").build(),
            createClaims().build());
    symmetric.sign(new MACSigner(key.toECPublicKey().getEncoded()));

    assertThat(
            List.of(
                "",
                "a.b.c",
                new PlainJWT(createClaims().build()).serialize(),
                symmetric.serialize(),
                signToken(generateKey("first"), createClaims()),
                signToken(generateKey("foreign"), createClaims().issuer(issuer + "/other")),
                signToken(key, createClaims().audience("other")),
                signToken(key, createClaims().subject(null)),
                signToken(key, createClaims().subject("")),
                signToken(key, createClaims().subject(null).serializeNullClaims(true)),
                signToken(key, createClaims().expirationTime(null)),
                signToken(key, createClaims().expirationTime(Date.from(START.minusSeconds(6)))),
                signToken(key, createClaims().notBeforeTime(Date.from(START.plusSeconds(6))))))
        .map(this::getStatus)
        .containsOnly(Status.Code.UNAUTHENTICATED);
    assertThat(fetchCount).hasValue(1);
  }

  @Test
  void cachedTokenExpires() throws Exception {
    String token = signToken(key, createClaims());
    assertThat(getStatus(token)).isEqualTo(Status.Code.OK);

    now = START.plusSeconds(306);

    assertThat(getStatus(token)).isEqualTo(Status.Code.UNAUTHENTICATED);
  }

  @Test
  void newKeyIsNeverRefusedForGoodAndAWithdrawnOneEndsItsCachedTokens() throws Exception {
    String oldToken = signToken(key, createClaims());
    assertThat(getStatus(oldToken)).isEqualTo(Status.Code.OK);
    ECKey newKey = generateKey("second");
    publishedKeys = new JWKSet(newKey);

    assertThat(waitForDecision(signToken(newKey, createClaims()))).isEqualTo(Status.Code.OK);
    assertThat(waitForDecision(oldToken)).isEqualTo(Status.Code.UNAUTHENTICATED);
  }

  @Test
  @Timeout(30)
  void keyThatIsPublishedAfterItsFirstTokenIsFetchedSoon() throws Exception {
    ECKey newKey = generateKey("second");
    String token = signToken(newKey, createClaims());
    assertThat(waitForDecision(token)).isEqualTo(Status.Code.UNAUTHENTICATED);

    publishedKeys = new JWKSet(newKey);

    waitUntil(() -> providerKeys.getSnapshot().keys().getKeyByKeyId("second") != null);
    assertThat(getStatus(token)).isEqualTo(Status.Code.OK);
  }

  @Test
  @ExpectedFailure(message = "status of a token with the replaced key")
  void keyThatIsReplacedUnderItsIdIsFetched() throws Exception {
    ECKey newKey = generateKey("first");
    publishedKeys = new JWKSet(newKey);

    assertThat(waitForDecision(signToken(newKey, createClaims())))
        .as("status of a token with the replaced key")
        .isEqualTo(Status.Code.OK);
  }

  @Test
  void keyWithoutAnIdCanBeReplacedRepeatedly() throws Exception {
    for (int index = 0; index < 2; index++) {
      ECKey newKey = new ECKeyGenerator(Curve.P_256).generate();
      publishedKeys = new JWKSet(newKey);

      assertThat(waitForDecision(signToken(newKey, createClaims()))).isEqualTo(Status.Code.OK);
    }
  }

  @Test
  @Timeout(30)
  void unsupportedKeyHidesNoOtherKey() throws Exception {
    ECKey newKey = generateKey("second");
    otherKeysJson = "{\"kty\": \"EC\", \"crv\": \"BP-256\", \"x\": \"AA\", \"y\": \"AA\"},";
    publishedKeys = new JWKSet(newKey);

    assertThat(waitForDecision(signToken(newKey, createClaims()))).isEqualTo(Status.Code.OK);
    assertThat(waitForDecision(signToken(key, createClaims())))
        .isEqualTo(Status.Code.UNAUTHENTICATED);
  }

  @ParameterizedTest
  @CsvSource({
    "JWT, typ=ID scope=openid, UNAUTHENTICATED",
    "JWT, token_use=id, UNAUTHENTICATED",
    "JWT, at_hash=a, UNAUTHENTICATED",
    "JWT, nonce=a, UNAUTHENTICATED",
    "logout+jwt, sid=a, UNAUTHENTICATED",
    "JWT, typ=Bearer nonce=a, OK",
    "JWT, scp=a nonce=a, OK",
    "at+jwt, nonce=a, OK",
    "application/at+JWT, sid=a, OK",
    "application/jwt, sid=a, OK"
  })
  void acceptsOnlyAccessTokens(String type, String addedClaims, Status.Code expected)
      throws Exception {
    JWTClaimsSet.Builder claims = createClaims();
    Splitter.on(' ').withKeyValueSeparator('=').split(addedClaims).forEach(claims::claim);
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).type(new JOSEObjectType(type)).build(),
            claims.build());
    token.sign(new ECDSASigner(key));

    assertThat(getStatus(token.serialize())).isEqualTo(expected);
  }

  @Test
  void openCallLearnsOfItsTokensExpiry() throws Exception {
    for (Role role : Role.values()) {
      Files.writeString(directory.resolve(role.getTokenFileName()), role + "-0123456789".repeat(2));
    }
    String token = signToken(key, createClaims().claim("roles", "tierflow-client"));
    CallAccess access =
        new AccessControl(new Tokens(directory), verifier, null)
            .checkCall("tierflow.v1.Feed/PublishMessages", "Bearer " + token);
    ExpiringToken callToken = Objects.requireNonNull(access.token());
    assertThat(callToken.checkValidity()).isEqualTo(Status.OK);

    now = START.plusSeconds(306);

    assertThat(callToken.checkValidity().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
  }

  @Test
  void storedKeysServeARestartDuringAnOutageButNoOtherIssuer() throws Exception {
    stopProvider();

    startVerifier(issuer);
    waitUntil(providerKeys::hasLastFetchFailed);

    assertThat(getStatus(signToken(key, createClaims()))).isEqualTo(Status.Code.OK);
    assertThat(getStatus(signToken(generateKey("second"), createClaims())))
        .isEqualTo(Status.Code.UNAVAILABLE);
    providerKeys.close();
    startVerifier(issuer + "/other");
    assertThat(getStatus(signToken(key, createClaims().issuer(issuer + "/other"))))
        .isEqualTo(Status.Code.UNAVAILABLE);
  }

  private void startVerifier(String expectedIssuer) {
    providerKeys = new ProviderKeys(expectedIssuer);
    providerKeys.start(directory);
    verifier =
        new JwtVerifier(
            new OidcSettings(expectedIssuer, "tierflow", JsonPointer.compile("/roles")),
            providerKeys,
            () -> now);
  }

  private Status.Code getStatus(String token) {
    return verifier.verifyToken(token) instanceof Authentication.Refusal(Status status)
        ? status.getCode()
        : Status.Code.OK;
  }

  private Status.Code waitForDecision(String token) throws InterruptedException {
    Status.Code status = getStatus(token);
    for (; status == Status.Code.UNAVAILABLE; status = getStatus(token)) {
      Thread.sleep(10);
    }
    return status;
  }

  private JWTClaimsSet.Builder createClaims() {
    return new JWTClaimsSet.Builder()
        .issuer(issuer)
        .audience(List.of("account", "tierflow"))
        .subject("id-1")
        .claim("azp", "worker")
        .expirationTime(Date.from(START.plusSeconds(300)));
  }

  private static ECKey generateKey(String keyId) throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).keyID(keyId).generate();
  }

  private static String signToken(ECKey key, JWTClaimsSet.Builder claims) throws JOSEException {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(),
            claims.build());
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }

  private static void sendText(HttpExchange exchange, String text) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(text.getBytes(UTF_8));
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
