package io.tierflow.integration.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Edited copies of the product's source files. An edit names only a class and one of its members,
 * so it survives moves between packages, formatting, and changes of bodies and parameter names.
 */
final class SourceEdits {
  private static final Pattern PARAMETER_REFERENCE = Pattern.compile("<(\\w[\\w.\\[\\]]*)>");

  private final Path home;
  private final Map<String, String> sourceByClassName = new TreeMap<>();

  SourceEdits(Path home) {
    this.home = home;
  }

  /** Replaces the initializer of a field. In {@code value}, {@code $0} stands for the old one. */
  void setField(String className, String fieldName, String value) throws IOException {
    replaceMatch(
        className,
        "(?<=\\b" + fieldName + " =)[^;]+",
        match -> " " + value.replace("$0", match.group().strip()));
  }

  /**
   * Inserts {@code statement} at the start of a method. In it, {@code <T>} stands for the method's
   * parameter of type T.
   */
  void prependToMethod(String className, String methodName, String statement) throws IOException {
    replaceMatch(
        className,
        "(?<=\\w )" + methodName + "\\(([^()]*)\\)(\\s+throws [\\w, ]+)?\\s*\\{",
        match ->
            match.group()
                + PARAMETER_REFERENCE
                    .matcher(statement)
                    .replaceAll(type -> findParameter(match.group(1), type.group(1))));
  }

  /** Replaces the only match of {@code regex}. */
  void replaceMatch(String className, String regex, Function<MatchResult, String> replacer)
      throws IOException {
    String source =
        sourceByClassName.containsKey(className)
            ? sourceByClassName.get(className)
            : Files.readString(findSourceFile(className));
    Matcher matcher = Pattern.compile(regex).matcher(source);
    assertThat(matcher.results().count())
        .as("matches of %s in %s; adapt NextLevelBuild", regex, className)
        .isOne();
    sourceByClassName.put(
        className, matcher.replaceFirst(match -> Matcher.quoteReplacement(replacer.apply(match))));
  }

  /** Compiles the edited classes against this JVM's class path. */
  void compileClasses(Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-implicit:none",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                outputDirectory.toString()));
    for (Map.Entry<String, String> source : sourceByClassName.entrySet()) {
      arguments.add(
          Files.writeString(outputDirectory.resolve(source.getKey() + ".java"), source.getValue())
              .toString());
    }
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, messages, messages, arguments.toArray(String[]::new));
    assertThat(exitCode).as("javac; adapt NextLevelBuild:%n%s", messages.toString(UTF_8)).isZero();
  }

  private static String findParameter(String parameters, String type) {
    Matcher matcher =
        Pattern.compile("(?<![\\w.])" + Pattern.quote(type) + "\\s+(\\w+)").matcher(parameters);
    assertThat(matcher.find())
        .as("a parameter of type %s in (%s); adapt NextLevelBuild", type, parameters)
        .isTrue();
    return matcher.group(1);
  }

  private Path findSourceFile(String className) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> modules =
        Files.newDirectoryStream(
            home, module -> Files.isDirectory(module.resolve("src/main/java")))) {
      for (Path module : modules) {
        try (Stream<Path> paths = Files.walk(module.resolve("src/main/java"))) {
          paths.filter(path -> path.endsWith(className + ".java")).forEach(files::add);
        }
      }
    }
    assertThat(files).as("source files of %s; adapt NextLevelBuild", className).hasSize(1);
    return files.getFirst();
  }
}
