package io.tierflow.engine.api;

/** A transaction reads or writes more than its host allows. */
public final class TransactionLimitException extends IllegalStateException {
  public TransactionLimitException(String message) {
    super(message);
  }
}
