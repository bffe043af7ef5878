package io.tierflow.protocol;

/** Names this build to operators. Only {@link FeatureLevels} decides what it can run with. */
public final class Release {
  private static final String VERSION = "0.5.0";

  private Release() {}

  /** A method, so that the compiler copies the value into no other class. */
  public static String getVersion() {
    return VERSION;
  }
}
