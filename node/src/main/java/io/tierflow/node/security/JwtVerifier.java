package io.tierflow.node.security;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.grpc.Status;
import io.tierflow.node.security.Authentication.Refusal;
import java.text.ParseException;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Verifies the access tokens of an OpenID Connect provider. Thread-safe, and does no I/O. */
final class JwtVerifier {
  /** A provider's roles are shared by applications, so a plain "operator" must grant nothing. */
  private static final String ROLE_PREFIX = "tierflow-";

  private static final int MAX_CLOCK_SKEW_SECONDS = 5;
  private static final int MAX_CACHED_TOKEN_BYTES = 32 << 20;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Without HMAC, for which a public key would serve as the secret. */
  private static final Set<JWSAlgorithm> ALGORITHMS =
      Sets.union(JWSAlgorithm.Family.RSA, JWSAlgorithm.Family.EC).immutableCopy();

  private static final Refusal MALFORMED =
      Refusal.createUnauthenticated("The token is neither a known static one nor a signed JWT");
  private static final Refusal KEY_PENDING =
      new Refusal(
          Status.UNAVAILABLE.withDescription(
              "The node has not yet fetched the token's key from the provider. Repeat the call"));

  /** It holds until its identity expires, and only while the provider's keys are {@code keys}. */
  private record Verification(Identity identity, JWKSet keys) {}

  private final OidcSettings settings;
  private final ProviderKeys providerKeys;
  private final InstantSource clock;
  private final DefaultJWTClaimsVerifier<SecurityContext> claimsVerifier;

  /** Holds only valid tokens, so that no anonymous caller can displace them. */
  private final Cache<String, Verification> verificationByToken =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_TOKEN_BYTES)
          .weigher((String token, Verification _) -> 2 * token.length())
          .build();

  JwtVerifier(OidcSettings settings, ProviderKeys providerKeys, InstantSource clock) {
    this.settings = settings;
    this.providerKeys = providerKeys;
    this.clock = clock;
    claimsVerifier =
        new DefaultJWTClaimsVerifier<>(
            settings.audience(),
            new JWTClaimsSet.Builder().issuer(settings.issuer()).build(),
            Set.of("exp", "sub")) {
          @Override
          protected Date currentTime() {
            return Date.from(clock.instant());
          }
        };
    claimsVerifier.setMaxClockSkew(MAX_CLOCK_SKEW_SECONDS);
  }

  Authentication verifyToken(String token) {
    ProviderKeys.Snapshot snapshot = providerKeys.getSnapshot();
    Verification cached = verificationByToken.getIfPresent(token);
    if (cached != null
        && cached.keys().equals(snapshot.keys())
        && clock.instant().isBefore(cached.identity().expiry())) {
      return cached.identity();
    }
    try {
      return verifyNewToken(token, snapshot);
    } catch (BadJOSEException | JOSEException failure) {
      return Refusal.createUnauthenticated("The token is invalid: " + failure.getMessage());
    } catch (ParseException | RuntimeException _) {
      return MALFORMED;
    }
  }

  private Authentication verifyNewToken(String token, ProviderKeys.Snapshot snapshot)
      throws ParseException, BadJOSEException, JOSEException {
    SignedJWT jwt = SignedJWT.parse(token);
    // Before the signature, so that a foreign or expired token causes no fetch.
    JWTClaimsSet claims = jwt.getJWTClaimsSet();
    claimsVerifier.verify(claims, null);
    // The library takes null for a present claim.
    if (Strings.isNullOrEmpty(claims.getSubject()) || claims.getExpirationTime() == null) {
      throw new BadJOSEException("Its claims sub and exp must have values");
    }
    JWSHeader header = jwt.getHeader();
    JsonNode claimTree = MAPPER.valueToTree(claims.toJSONObject());
    checkTokenType(header, claimTree);
    JWSVerificationKeySelector<SecurityContext> selector =
        new JWSVerificationKeySelector<>(ALGORITHMS, new ImmutableJWKSet<>(snapshot.keys()));
    DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    processor.setJWSTypeVerifier((_, _) -> {});
    processor.setJWSKeySelector(selector);
    processor.setJWTClaimsSetVerifier(claimsVerifier);
    try {
      processor.process(jwt, null);
    } catch (BadJOSEException failure) {
      // Without a key id, only the signature can show that the token is of a new key.
      boolean mayLackKey =
          selector.isAllowed(header.getAlgorithm())
              && (header.getKeyID() == null || selector.selectJWSKeys(header, null).isEmpty());
      String keyName = Objects.toString(header.getKeyID(), jwt.getSignature().toString());
      if (mayLackKey && providerKeys.requestKey(snapshot, keyName)) {
        return KEY_PENDING;
      }
      throw failure;
    }
    Identity identity =
        new Identity(
            claims.getSubject(),
            findName(claimTree),
            findRoles(claimTree),
            claims.getExpirationTime().toInstant());
    verificationByToken.put(token, new Verification(identity, snapshot.keys()));
    return identity;
  }

  /**
   * Most providers give both kinds of token the header type JWT, so only the claims tell an ID
   * token from an access token. Some copy the claims of a login into an access token too.
   */
  private static void checkTokenType(JWSHeader header, JsonNode claims) throws BadJOSEException {
    // RFC 7515, section 4.1.9: the type is a media type, whose prefix is optional.
    String type =
        Objects.toString(header.getType(), "jwt")
            .toLowerCase(Locale.ROOT)
            .replaceFirst("^application/", "");
    if (type.equals("at+jwt")) {
      return;
    }
    if (!type.equals("jwt")) {
      throw new BadJOSEException("Its header typ must be JWT or at+jwt");
    }
    String use = claims.path(claims.has("token_use") ? "token_use" : "typ").asText();
    boolean hasAccessClaim =
        use.equalsIgnoreCase("bearer") || Stream.of("scope", "scp").anyMatch(claims::has);
    boolean hasLoginClaim = Stream.of("nonce", "at_hash", "c_hash").anyMatch(claims::has);
    if (use.equalsIgnoreCase("id") || (hasLoginClaim && !hasAccessClaim)) {
      throw new BadJOSEException("It is an ID token; send an access token");
    }
  }

  private static @Nullable String findName(JsonNode claims) {
    return Stream.of("preferred_username", "client_id", "azp")
        .map(claims::path)
        .filter(JsonNode::isTextual)
        .map(JsonNode::textValue)
        .findFirst()
        .orElse(null);
  }

  /** The claim is an array, or a text of words as in "scope". */
  private Set<Role> findRoles(JsonNode claims) {
    JsonNode claim = claims.at(settings.rolesClaim());
    List<String> names =
        claim.isArray()
            ? claim.valueStream().map(JsonNode::asText).toList()
            : List.of(claim.asText().split(" ", -1));
    return Arrays.stream(Role.values())
        .filter(role -> names.contains(ROLE_PREFIX + role.getLabel()))
        .collect(Collectors.toUnmodifiableSet());
  }
}
