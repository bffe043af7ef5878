package io.tierflow.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's descriptor limit, so that accepted connections cannot take the descriptors
 * that the log, the state and the connections between nodes need.
 */
public final class FileDescriptors {
  private FileDescriptors() {}

  /** Returns the limit of the connections on the gRPC and HTTP ports together. */
  public static int getMaxClientConnectionCount() {
    return getLimit() / 2;
  }

  /** Returns the limit of the connections on the cluster port that belong to no verified node. */
  public static int getMaxUnverifiedConnectionCount() {
    return getLimit() / 16;
  }

  private static int getLimit() {
    UnixOperatingSystemMXBean system =
        (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return (int) Math.min(system.getMaxFileDescriptorCount(), Integer.MAX_VALUE);
  }
}
