package io.tierflow.engine.query;

import io.tierflow.protocol.schema.Response;

/** A request cannot be executed. It is thrown before the request has changed anything. */
public final class Rejection extends Exception {
  private final Response.Status status;

  public Rejection(Response.Status status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  /** {@code intent} reads "complete", and {@code entity} reads "job". */
  public static Rejection createNotFound(String intent, String entity, long key) {
    return new Rejection(
        Response.Status.NOT_FOUND,
        "Expected to %s %s with key '%d', but no such %s was found"
            .formatted(intent, entity, key, entity));
  }

  public static Rejection createInvalidState(String intent, String entity, long key, String cause) {
    return new Rejection(
        Response.Status.FAILED_PRECONDITION,
        "Expected to %s %s with key '%d', but %s".formatted(intent, entity, key, cause));
  }

  public Response.Status getStatus() {
    return status;
  }

  public Response toResponse() {
    return Response.newBuilder()
        .setStatus(status)
        .setErrorMessage(String.valueOf(getMessage()))
        .build();
  }
}
