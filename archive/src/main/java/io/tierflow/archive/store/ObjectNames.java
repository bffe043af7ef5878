package io.tierflow.archive.store;

import java.util.regex.Pattern;

final class ObjectNames {
  private static final Pattern NAME = Pattern.compile("[a-z0-9-]+(/[a-z0-9-]+)*");

  private ObjectNames() {}

  /** False for the temporary files of a write, and for most files of other programs. */
  static boolean isValid(String name) {
    return NAME.matcher(name).matches();
  }

  static String requireValid(String name) {
    if (!isValid(name)) {
      throw new IllegalArgumentException("The object name '" + name + "' is invalid");
    }
    return name;
  }
}
