package io.tierflow.node.security;

import io.grpc.Status;

/** The result of checking a token. */
sealed interface Authentication permits Identity, Authentication.Refusal {
  /** The description of {@code status} contains no part of the token. */
  record Refusal(Status status) implements Authentication {
    static Refusal createUnauthenticated(String description) {
      return new Refusal(Status.UNAUTHENTICATED.withDescription(description));
    }
  }
}
