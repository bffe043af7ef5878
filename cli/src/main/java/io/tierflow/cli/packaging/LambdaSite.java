package io.tierflow.cli.packaging;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.io.Serializable;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One capturing lambda or method reference. The components are the arguments of {@link
 * LambdaMetafactory#altMetafactory}, which Scala uses. {@code interfaceTypes} includes the bridges.
 */
record LambdaSite(
    String methodName,
    MethodTypeDesc factoryType,
    List<MethodTypeDesc> interfaceTypes,
    DirectMethodHandleDesc implementation,
    MethodTypeDesc dynamicType,
    boolean isSerializable) {
  /** The static method of a generated class that replaces the instruction. */
  static final String FACTORY_NAME = "create";

  private static final int FLAGS_INDEX = 3;
  private static final ClassDesc SERIALIZABLE = ClassDesc.of(Serializable.class.getName());
  private static final ClassDesc METAFACTORY = ClassDesc.of(LambdaMetafactory.class.getName());

  /**
   * Returns null unless {@code element} creates a lambda that captures a value, and needs no
   * primitive conversion.
   */
  static @Nullable LambdaSite findSite(CodeElement element) {
    if (!(element instanceof InvokeDynamicInstruction instruction)
        || !instruction.bootstrapMethod().owner().equals(METAFACTORY)
        || (getFlags(instruction.bootstrapArgs()) & LambdaMetafactory.FLAG_MARKERS) != 0
        || instruction.typeSymbol().parameterCount() == 0) {
      return null;
    }
    LambdaSite site =
        new LambdaSite(
            instruction.name().stringValue(),
            instruction.typeSymbol(),
            listInterfaceTypes(instruction.bootstrapArgs()),
            (DirectMethodHandleDesc) instruction.bootstrapArgs().get(1),
            (MethodTypeDesc) instruction.bootstrapArgs().get(2),
            (getFlags(instruction.bootstrapArgs()) & LambdaMetafactory.FLAG_SERIALIZABLE) != 0);
    return site.findOpcode() != null && site.interfaceTypes.stream().allMatch(site::needsOnlyCasts)
        ? site
        : null;
  }

  /** Returns whether the class needs access to a private method of {@code owner}. */
  boolean needsNest(ClassModel owner) {
    return implementation.owner().equals(owner.thisClass().asSymbol())
        && owner.methods().stream()
            .anyMatch(method ->
                method.flags().has(AccessFlag.PRIVATE)
                    && method.methodName().equalsString(implementation.methodName()));
  }

  byte[] generateClass(ClassDesc name, @Nullable ClassDesc nestHost) {
    MethodTypeDesc constructorType = factoryType.changeReturnType(CD_void);
    return ClassFile.of()
        .build(
            name,
            builder -> {
              builder
                  .withFlags(ACC_FINAL | ACC_SYNTHETIC)
                  .withInterfaceSymbols(
                      isSerializable
                          ? List.of(factoryType.returnType(), SERIALIZABLE)
                          : List.of(factoryType.returnType()))
                  .withMethodBody(
                      INIT_NAME, constructorType, ACC_PRIVATE, code -> storeCaptures(code, name))
                  .withMethodBody(
                      FACTORY_NAME, factoryType, ACC_STATIC, code -> createInstance(code, name));
              for (MethodTypeDesc type : interfaceTypes) {
                builder.withMethodBody(
                    methodName, type, ACC_PUBLIC, code -> callImplementation(code, name, type));
              }
              if (nestHost != null) {
                builder.with(NestHostAttribute.of(nestHost));
              }
              for (int index = 0; index < factoryType.parameterCount(); index++) {
                builder.withField(
                    getFieldName(index), factoryType.parameterType(index), ACC_PRIVATE | ACC_FINAL);
              }
            });
  }

  /** Without markers, the flags are followed by the number of bridges and their types. */
  private static List<MethodTypeDesc> listInterfaceTypes(List<ConstantDesc> arguments) {
    return Stream.concat(Stream.of(arguments.getFirst()), arguments.stream().skip(FLAGS_INDEX + 2))
        .map(MethodTypeDesc.class::cast)
        .distinct()
        .toList();
  }

  private static int getFlags(List<ConstantDesc> arguments) {
    return arguments.size() > FLAGS_INDEX ? (Integer) arguments.get(FLAGS_INDEX) : 0;
  }

  private @Nullable Opcode findOpcode() {
    return switch (implementation.kind()) {
      case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
      case VIRTUAL -> Opcode.INVOKEVIRTUAL;
      case INTERFACE_VIRTUAL -> Opcode.INVOKEINTERFACE;
      default -> null;
    };
  }

  private boolean needsOnlyCasts(MethodTypeDesc interfaceType) {
    for (int index = 0; index < interfaceType.parameterCount(); index++) {
      if (!isCastable(interfaceType.parameterType(index), getImplementationParameter(index))) {
        return false;
      }
    }
    return interfaceType.returnType().equals(CD_void)
        || isCastable(implementation.invocationType().returnType(), interfaceType.returnType());
  }

  private ClassDesc getImplementationParameter(int interfaceIndex) {
    return implementation
        .invocationType()
        .parameterType(factoryType.parameterCount() + interfaceIndex);
  }

  private void storeCaptures(CodeBuilder code, ClassDesc owner) {
    code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
    for (int index = 0; index < factoryType.parameterCount(); index++) {
      loadParameter(code.aload(0), factoryType, index);
      code.putfield(owner, getFieldName(index), factoryType.parameterType(index));
    }
    code.return_();
  }

  private void createInstance(CodeBuilder code, ClassDesc owner) {
    code.new_(owner).dup();
    for (int index = 0; index < factoryType.parameterCount(); index++) {
      loadParameter(code, factoryType, index);
    }
    code.invokespecial(owner, INIT_NAME, factoryType.changeReturnType(CD_void)).areturn();
  }

  private void callImplementation(CodeBuilder code, ClassDesc owner, MethodTypeDesc interfaceType) {
    for (int index = 0; index < factoryType.parameterCount(); index++) {
      code.aload(0).getfield(owner, getFieldName(index), factoryType.parameterType(index));
    }
    for (int index = 0; index < interfaceType.parameterCount(); index++) {
      loadParameter(code, interfaceType, index);
      castValue(code, interfaceType.parameterType(index), dynamicType.parameterType(index));
      castValue(code, dynamicType.parameterType(index), getImplementationParameter(index));
    }
    code.invoke(
        findOpcode(),
        implementation.owner(),
        implementation.methodName(),
        MethodTypeDesc.ofDescriptor(implementation.lookupDescriptor()),
        implementation.isOwnerInterface());
    // A method without a result may return with a value on its stack.
    if (!interfaceType.returnType().equals(CD_void)) {
      castValue(code, implementation.invocationType().returnType(), interfaceType.returnType());
    }
    code.return_(TypeKind.from(interfaceType.returnType()));
  }

  private static void loadParameter(CodeBuilder code, MethodTypeDesc type, int index) {
    code.loadLocal(TypeKind.from(type.parameterType(index)), code.parameterSlot(index));
  }

  private static boolean isCastable(ClassDesc source, ClassDesc target) {
    return source.equals(target) || (!source.isPrimitive() && !target.isPrimitive());
  }

  private static void castValue(CodeBuilder code, ClassDesc source, ClassDesc target) {
    if (!target.equals(source) && !target.equals(CD_Object)) {
      code.checkcast(target);
    }
  }

  private static String getFieldName(int index) {
    return "captured" + index;
  }
}
