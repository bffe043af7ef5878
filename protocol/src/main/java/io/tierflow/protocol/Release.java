package io.tierflow.protocol;

/** Names this build to operators. Only {@link FeatureLevels} decides what it can run with. */
public final class Release {
  public static final String VERSION = "0.4.0-SNAPSHOT";

  private Release() {}
}
