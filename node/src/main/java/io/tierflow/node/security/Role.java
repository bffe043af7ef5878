package io.tierflow.node.security;

import java.util.Locale;

/** What the bearer of a token may do. */
public enum Role {
  /** Deploys, and creates, reads and changes instances. */
  CLIENT,
  /** Reads metrics and the cluster's status, but no instance. */
  MONITOR,
  /** Reads instances, and what a monitor reads. It changes nothing. */
  READER,
  /** Has all other roles, and changes the cluster. */
  OPERATOR;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getTokenFileName() {
    return getLabel() + ".token";
  }
}
