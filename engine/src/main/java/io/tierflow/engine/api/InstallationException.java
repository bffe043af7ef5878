package io.tierflow.engine.api;

/** This node cannot install a deployment now. The message tells an operator why. */
public final class InstallationException extends Exception {
  public InstallationException(String reason) {
    super(reason);
  }
}
