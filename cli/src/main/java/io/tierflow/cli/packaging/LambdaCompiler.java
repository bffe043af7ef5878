package io.tierflow.cli.packaging;

import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeModel;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.constant.ClassDesc;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Replaces the capturing lambdas in jars by ordinary classes, like those that the JVM generates.
 *
 * <p>The JVM creates such a lambda with {@code Unsafe.allocateInstance}. Under the trap limits of
 * config/node-jvm.options, that is a JNI call of about 130 ns. The jars also work without this
 * step, and a second run changes nothing. See journal/leader-cost.md.
 */
public final class LambdaCompiler {
  private static final ClassFile CLASS_FILES =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(LambdaCompiler.class.getClassLoader())
                  .cached()));

  /** The Apache License requires it of a redistributed library. */
  private static final String MODIFICATION_NOTICE =
      "Tierflow's build has replaced the capturing lambdas of this jar by equivalent classes.\n";

  private final Path root;

  /** A generated class joins the nest of its lambda, whose body is a private method. */
  private final Map<ClassDesc, List<ClassDesc>> newMembersByNestHost = new LinkedHashMap<>();

  private final Map<ClassDesc, byte[]> changedClasses = new LinkedHashMap<>();
  private int lambdaCount;

  private LambdaCompiler(Path root) {
    this.root = root;
  }

  /** The arguments are a directory, and a glob for the jars in it. */
  public static void main(String[] arguments) throws IOException {
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(Path.of(arguments[0]), arguments[1])) {
      for (Path jar : jars) {
        // Closing replaces the jar, if anything was written.
        try (FileSystem contents = FileSystems.newFileSystem(jar)) {
          if (compileLambdas(contents.getPath("/")) > 0) {
            Files.writeString(contents.getPath("/META-INF/MODIFIED.txt"), MODIFICATION_NOTICE);
          }
        }
      }
    }
  }

  /** Rewrites the classes below {@code root}, and returns the number of replaced lambdas. */
  static int compileLambdas(Path root) throws IOException {
    LambdaCompiler compiler = new LambdaCompiler(root);
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).sorted().toList()) {
        compiler.replaceLambdas(CLASS_FILES.parse(file));
      }
    }

    for (Map.Entry<ClassDesc, List<ClassDesc>> nest : compiler.newMembersByNestHost.entrySet()) {
      compiler.addNestMembers(nest.getKey(), nest.getValue());
    }
    for (Map.Entry<ClassDesc, byte[]> changed : compiler.changedClasses.entrySet()) {
      List<VerifyError> errors = CLASS_FILES.verify(changed.getValue());
      if (!errors.isEmpty()) {
        throw new IllegalStateException("The class " + changed.getKey() + " is invalid: " + errors);
      }
      Files.write(compiler.getPath(changed.getKey()), changed.getValue());
    }
    return compiler.lambdaCount;
  }

  private void replaceLambdas(ClassModel model) {
    Map<LambdaSite, ClassDesc> namesBySite = nameLambdas(model);
    if (namesBySite.isEmpty()) {
      return;
    }
    ClassDesc owner = model.thisClass().asSymbol();
    ClassDesc nestHost =
        model
            .findAttribute(Attributes.nestHost())
            .map(host -> host.nestHost().asSymbol())
            .orElse(owner);
    changedClasses.put(
        owner,
        CLASS_FILES.transformClass(
            model,
            ClassTransform.transformingMethodBodies((code, element) -> {
              LambdaSite site = LambdaSite.findSite(element);
              if (site != null && namesBySite.containsKey(site)) {
                code.invokestatic(
                    namesBySite.get(site), LambdaSite.FACTORY_NAME, site.factoryType());
                // The same length keeps the offsets in type annotations valid.
                code.nop().nop();
              } else {
                code.with(element);
              }
            })));
    namesBySite.forEach((site, name) -> {
      changedClasses.put(name, site.generateClass(name, hasNests(model) ? nestHost : null));
      if (hasNests(model)) {
        newMembersByNestHost.computeIfAbsent(nestHost, _ -> new ArrayList<>()).add(name);
      }
    });
    lambdaCount += namesBySite.size();
  }

  private static Map<LambdaSite, ClassDesc> nameLambdas(ClassModel model) {
    Map<LambdaSite, ClassDesc> namesBySite = new LinkedHashMap<>();
    if (model.findAttribute(Attributes.bootstrapMethods()).isPresent()) {
      model.methods().stream()
          .flatMap(method -> method.code().stream())
          .flatMap(CodeModel::elementStream)
          .map(LambdaSite::findSite)
          .filter(site -> site != null && (hasNests(model) || !site.needsNest(model)))
          .forEach(site ->
              namesBySite.putIfAbsent(
                  site, model.thisClass().asSymbol().nested("$Lambda" + namesBySite.size())));
    }
    return namesBySite;
  }

  private static boolean hasNests(ClassModel model) {
    return model.majorVersion() >= ClassFile.JAVA_11_VERSION;
  }

  private void addNestMembers(ClassDesc host, List<ClassDesc> newMembers) throws IOException {
    byte[] changed = changedClasses.get(host);
    ClassModel model =
        CLASS_FILES.parse(changed == null ? Files.readAllBytes(getPath(host)) : changed);
    List<ClassDesc> members = new ArrayList<>(newMembers);
    model
        .findAttribute(Attributes.nestMembers())
        .ifPresent(nest -> nest.nestMembers().forEach(member -> members.add(member.asSymbol())));
    changedClasses.put(
        host,
        CLASS_FILES.transformClass(
            model,
            ClassTransform.dropping(NestMembersAttribute.class::isInstance)
                .andThen(
                    ClassTransform.endHandler(
                        builder -> builder.with(NestMembersAttribute.ofSymbols(members))))));
  }

  private Path getPath(ClassDesc name) {
    String descriptor = name.descriptorString();
    return root.resolve(descriptor.substring(1, descriptor.length() - 1) + ".class");
  }
}
