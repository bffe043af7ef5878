package io.tierflow.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's descriptor limit, so that accepted connections cannot take the descriptors
 * that the log, the state and the connections between nodes need.
 */
public final class FileDescriptors {
  /** The kernel's table has 8 bytes for each descriptor up to the highest. */
  private static final int MAX_HIGH_DESCRIPTOR = 100_000;

  private FileDescriptors() {}

  /** Returns the limit of the connections on the gRPC and HTTP ports together. */
  public static int getMaxClientConnectionCount() {
    return getLimit() / 2;
  }

  /** Returns the limit of the connections on the cluster port that belong to no verified node. */
  public static int getMaxUnverifiedConnectionCount() {
    return getLimit() / 16;
  }

  /** Returns a descriptor above those that the clients' connections normally get. */
  public static int getFirstHighDescriptor() {
    return Math.min(getLimit() / 4 * 3, MAX_HIGH_DESCRIPTOR);
  }

  private static int getLimit() {
    UnixOperatingSystemMXBean system =
        (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return (int) Math.min(system.getMaxFileDescriptorCount(), Integer.MAX_VALUE);
  }
}
