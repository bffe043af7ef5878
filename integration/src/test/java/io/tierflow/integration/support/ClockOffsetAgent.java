package io.tierflow.integration.support;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.time.Instant;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/**
 * A Java agent that offsets a node's wall clock, so that the product has no setting for it. Each
 * start looks like a reboot, so only that clock shows a downtime.
 */
public final class ClockOffsetAgent implements ClassFileTransformer {
  private static final String OFFSET_FILE_NAME = "clock-offset";

  private static Path offsetFile;

  public static void premain(String offsetFileName, Instrumentation instrumentation) {
    offsetFile = Path.of(offsetFileName);
    instrumentation.addTransformer(new ClockOffsetAgent());
  }

  /** The node calls this for each reading of its system clock. */
  public static long readOffsetMillis() throws IOException {
    return Long.parseLong(Files.readString(offsetFile));
  }

  /** The node adds this to its boot id. */
  public static long getProcessId() {
    return ProcessHandle.current().pid();
  }

  /** Steps the clock of the JVM that has the agent of {@code directory}. */
  public static void setClock(Path directory, Instant time) throws IOException {
    Path staged = directory.resolve(OFFSET_FILE_NAME + ".tmp");
    Files.writeString(staged, Long.toString(Duration.between(Instant.now(), time).toMillis()));
    Files.move(staged, directory.resolve(OFFSET_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns the option that sets a new JVM's clock to {@code time}. It needs this class path. */
  public static String createJvmOption(Path directory, Instant time) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", ClockOffsetAgent.class.getName());
    Path jar = directory.resolve("clock-agent.jar");
    try (OutputStream output = Files.newOutputStream(jar)) {
      new JarOutputStream(output, manifest).close();
    }
    setClock(directory, time);
    return "-javaagent:" + jar + "=" + directory.resolve(OFFSET_FILE_NAME);
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
    if (!"io/tierflow/transport/SystemClocks".equals(name)) {
      return null;
    }
    byte[] offsetBytes = addToResult(bytes, "getSystemMillis", "readOffsetMillis");
    return addToResult(offsetBytes, "getBootId", "getProcessId");
  }

  private static byte[] addToResult(byte[] bytes, String methodName, String addendMethodName) {
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(bytes),
            ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString(methodName),
                (code, element) -> {
                  if (element instanceof ReturnInstruction) {
                    code.invokestatic(
                            ClassDesc.of(ClockOffsetAgent.class.getName()),
                            addendMethodName,
                            MethodTypeDesc.of(ConstantDescs.CD_long))
                        .ladd();
                  }
                  code.with(element);
                }));
  }
}
