package io.tierflow.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tierflow.node.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The bearer tokens that a node accepts. Immutable. No message ever contains a token. */
final class Tokens {
  private static final int FINGERPRINT_LENGTH = 8;
  private static final int MIN_TOKEN_LENGTH = 20;

  private record Grant(byte[] token, Identity identity) {}

  private final List<Grant> grants = new ArrayList<>();

  /** Reads one file per role. Each line is a token, so that an old and a new one can overlap. */
  Tokens(Path directory) throws IOException {
    Set<String> seenTokens = new HashSet<>();
    for (Role role : Role.values()) {
      Path file = directory.resolve(role.getTokenFileName());
      // Security directories of release 0.3.0 and earlier lack it.
      if (role == Role.READER && Files.notExists(file)) {
        continue;
      }
      for (String line : Files.readAllLines(file, ISO_8859_1)) {
        String token = line.strip();
        if (token.isEmpty()) {
          continue;
        }
        if (!token.matches("[!-~]{" + MIN_TOKEN_LENGTH + ",}") || !seenTokens.add(token)) {
          throw new ConfigException(
              "Each line of %s must be a unique token of at least %d ASCII characters without spaces"
                  .formatted(file, MIN_TOKEN_LENGTH));
        }
        grants.add(new Grant(token.getBytes(ISO_8859_1), createIdentity(token, role)));
      }
    }
  }

  List<ByteString> getTokens(Role role) {
    return grants.stream()
        .filter(grant -> grant.identity().roles().contains(role))
        .map(grant -> ByteString.copyFrom(grant.token()))
        .toList();
  }

  /** Takes a time that reveals nothing of any known token. */
  @Nullable Identity findIdentity(String token) {
    byte[] presented = token.getBytes(ISO_8859_1);
    Identity identity = null;
    for (Grant grant : grants) {
      // The time follows the length of the first argument, and a JWT is long.
      if (MessageDigest.isEqual(grant.token(), presented)) {
        identity = grant.identity();
      }
    }
    return identity;
  }

  boolean hasIdentity(Identity identity) {
    return grants.stream().anyMatch(grant -> grant.identity().equals(identity));
  }

  private static Identity createIdentity(String token, Role role) {
    String digest = Hashing.sha256().hashString(token, ISO_8859_1).toString();
    return new Identity(
        "sha256:" + digest.substring(0, FINGERPRINT_LENGTH),
        role.getTokenFileName(),
        Set.of(role),
        Instant.MAX);
  }
}
