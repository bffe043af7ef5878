package io.tierflow.archive;

import java.io.IOException;

/**
 * An object is missing, damaged or foreign. Unlike with other failures of a store, a retry does not
 * help.
 */
public final class InvalidBackupException extends IOException {
  InvalidBackupException(String location, String problem) {
    super(location + " " + problem);
  }
}
