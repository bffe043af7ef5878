package io.tierflow.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.time.Instant;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** A Java agent that offsets a node's wall clock, so that the product has no setting for it. */
public final class ClockOffsetAgent implements ClassFileTransformer {
  private final long offsetMillis;

  private ClockOffsetAgent(long offsetMillis) {
    this.offsetMillis = offsetMillis;
  }

  public static void premain(String offsetMillis, Instrumentation instrumentation) {
    instrumentation.addTransformer(new ClockOffsetAgent(Long.parseLong(offsetMillis)));
  }

  /** Returns the option that sets a new JVM's clock to {@code time}. It needs this class path. */
  static String createJvmOption(Path directory, Instant time) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", ClockOffsetAgent.class.getName());
    Path jar = directory.resolve("clock-agent.jar");
    try (OutputStream output = Files.newOutputStream(jar)) {
      new JarOutputStream(output, manifest).close();
    }
    return "-javaagent:" + jar + "=" + Duration.between(Instant.now(), time).toMillis();
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
    if (!"io/tierflow/transport/SystemClocks".equals(name)) {
      return null;
    }
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(bytes),
            ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString("getSystemMillis"),
                (code, element) -> {
                  if (element instanceof ReturnInstruction) {
                    code.loadConstant(offsetMillis).ladd();
                  }
                  code.with(element);
                }));
  }
}
