package io.tierflow.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.tierflow.node.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The bearer tokens that a node accepts. Immutable. No message ever contains a token. */
final class Tokens {
  private static final String SCHEME = "Bearer ";
  private static final int MIN_TOKEN_LENGTH = 20;

  private record Grant(byte[] token, Role role) {}

  private final List<Grant> grants = new ArrayList<>();

  /** Reads one file per role. Each line is a token, so that an old and a new one can overlap. */
  Tokens(Path directory) throws IOException {
    Set<String> seenTokens = new HashSet<>();
    for (Role role : Role.values()) {
      Path file = directory.resolve(role.getTokenFileName());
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
        grants.add(new Grant(token.getBytes(ISO_8859_1), role));
      }
    }
  }

  List<ByteString> getTokens(Role role) {
    return grants.stream()
        .filter(grant -> grant.role() == role)
        .map(grant -> ByteString.copyFrom(grant.token()))
        .toList();
  }

  /** Returns the role for an Authorization header, in a time that reveals nothing of any token. */
  @Nullable Role findRole(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return null;
    }
    byte[] presented = authorization.substring(SCHEME.length()).getBytes(ISO_8859_1);
    Role role = null;
    for (Grant grant : grants) {
      if (MessageDigest.isEqual(presented, grant.token())) {
        role = grant.role();
      }
    }
    return role;
  }
}
