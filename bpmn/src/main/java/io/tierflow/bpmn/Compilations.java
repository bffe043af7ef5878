package io.tierflow.bpmn;

import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.ModelReport;

/**
 * What the compilers of all resource types share: the size limit, and one refusal for all causes.
 */
final class Compilations {
  /** Throws a problem that ends the compilation, and adds all others to {@code report}. */
  interface Compiler<T> {
    T compileContent(ModelReport report) throws ModelException;
  }

  private Compilations() {}

  static <T> T runCompiler(String resourceName, byte[] content, Compiler<T> compiler)
      throws InvalidModelException {
    if (content.length > BpmnCompiler.MAX_RESOURCE_BYTES) {
      throw new InvalidModelException(
          resourceName,
          "it has %d bytes; the limit is %d"
              .formatted(content.length, BpmnCompiler.MAX_RESOURCE_BYTES));
    }
    ModelReport report = new ModelReport();
    try {
      T result = compiler.compileContent(report);
      if (!report.hasProblems()) {
        return result;
      }
    } catch (ModelException e) {
      report.addProblem(e);
    } catch (RuntimeException | StackOverflowError e) {
      // The libraries are not hardened against arbitrary documents, and compiling changes no state.
      if (!report.hasProblems()) {
        report.addProblem(new ModelException("the compiler cannot process it: " + e));
      }
      InvalidModelException failure = new InvalidModelException(resourceName, report.getProblems());
      failure.initCause(e);
      throw failure;
    }
    throw new InvalidModelException(resourceName, report.getProblems());
  }
}
