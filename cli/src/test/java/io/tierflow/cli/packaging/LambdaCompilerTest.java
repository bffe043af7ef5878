package io.tierflow.cli.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.io.Serializable;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LambdaCompilerTest {
  @TempDir Path directory;

  @Test
  void keepsTheResultsOfEveryKindOfLambda() throws Exception {
    for (Class<?> member : Lambdas.class.getNestHost().getNestMembers()) {
      String name = member.getName().replace('.', '/') + ".class";
      Files.createDirectories(directory.resolve(name).getParent());
      try (InputStream bytes = member.getClassLoader().getResourceAsStream(name)) {
        Files.copy(bytes, directory.resolve(name));
      }
    }

    assertThat(LambdaCompiler.compileLambdas(directory)).isEqualTo(9);
    assertThat(LambdaCompiler.compileLambdas(directory)).isZero();

    try (URLClassLoader loader = new URLClassLoader(new URL[] {directory.toUri().toURL()}, null)) {
      Object compiled = loader.loadClass(Lambdas.class.getName()).getConstructor().newInstance();
      assertThat(((Callable<?>) compiled).call()).isEqualTo(new Lambdas().call());
    }
  }

  interface Greeter {
    String getName();

    default Supplier<String> createGreeting(char suffix) {
      return () -> "Hello " + getName() + suffix;
    }
  }

  public static final class Lambdas implements Callable<List<Object>> {
    private final List<Object> results = new ArrayList<>();

    @Override
    @SuppressWarnings("unchecked")
    public List<Object> call() {
      long wide = results.size() + (1L << 40);
      int narrow = results.size() + 3;
      DoubleBinaryOperator primitives = (left, right) -> wide + narrow * left - right;
      Consumer<Object> discardedResult = results::add;
      Function<String, String> privateMethod = this::repeatText;
      Supplier<Supplier<Long>> nested = () -> () -> wide;
      Supplier<Integer> boxedResult = results::size;
      LongSupplier widenedResult = results::size;
      Greeter greeter = () -> "number " + narrow;
      Function<String, Object> checkedArgument = List.of(1)::contains;

      Supplier<Long> serializable = (Supplier<Long> & Serializable) () -> wide;

      results.add(serializable instanceof Serializable);
      discardedResult.accept(primitives.applyAsDouble(2, 5));
      results.add(privateMethod.apply("ab"));
      results.add(nested.get().get());
      results.add(boxedResult.get() + widenedResult.getAsLong());
      results.add(greeter.createGreeting('!').get());
      results.add(checkedArgument.apply("text"));
      List.of("x").forEach(this::addText);
      try {
        results.add(((Function<Object, String>) (Object) privateMethod).apply(1));
      } catch (ClassCastException e) {
        results.add("refused");
      }
      return results;
    }

    private String repeatText(Object text) {
      return text.toString().repeat(results.size() + 1);
    }

    private void addText(String text) {
      results.add(text);
    }
  }
}
