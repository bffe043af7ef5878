package io.tierflow.node.security;

import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The bearer of a valid token.
 *
 * @param subject the provider's id of a user or client, or the fingerprint of a static token
 * @param name what the provider calls the subject; it may change, and need not be unique
 * @param expiry of the token; {@link Instant#MAX} for a static one
 */
record Identity(String subject, @Nullable String name, Set<Role> roles, Instant expiry)
    implements Authentication {}
