package io.tierflow.node.warmup;

import com.google.common.reflect.ClassPath;
import io.tierflow.engine.WorkflowEngine;
import io.tierflow.gateway.ClientServer;
import io.tierflow.partition.PartitionHost;
import io.tierflow.protocol.Release;
import io.tierflow.raft.host.ReplicaHost;
import io.tierflow.runtime.EventLoop;
import io.tierflow.storage.DataDirectory;
import io.tierflow.transport.NettyNetwork;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.List;

/**
 * Initializes the classes of the modules that every request passes. C2 replaces each use of an
 * uninitialized class by a trap, whatever its trap limits. The first failover, catch-up or expiry
 * would then discard more of the hottest methods. See journal/failover-with-expiry.md.
 */
final class ClassInitializer {
  /** One class of each module. */
  private static final List<Class<?>> MODULE_CLASSES =
      List.of(
          ReplicaHost.class,
          NettyNetwork.class,
          EventLoop.class,
          DataDirectory.class,
          Release.class,
          PartitionHost.class,
          WorkflowEngine.class,
          ClientServer.class);

  private ClassInitializer() {}

  /** Blocks, and returns the classes. */
  static List<Class<?>> initializeClasses() throws IOException, ClassNotFoundException {
    URL[] locations =
        MODULE_CLASSES.stream()
            .map(member -> member.getProtectionDomain().getCodeSource().getLocation())
            .toArray(URL[]::new);
    List<Class<?>> classes = new ArrayList<>();
    try (URLClassLoader modules = new URLClassLoader(locations, null)) {
      for (ClassPath.ClassInfo info : ClassPath.from(modules).getAllClasses()) {
        classes.add(Class.forName(info.getName()));
      }
    }
    return classes;
  }
}
