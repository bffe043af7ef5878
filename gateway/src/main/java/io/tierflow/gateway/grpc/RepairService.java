package io.tierflow.gateway.grpc;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.protobuf.ProtoUtils;
import io.tierflow.gateway.api.BatchCalls;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.validation.BatchRequests;
import io.tierflow.gateway.validation.RepairRequests;
import io.tierflow.protocol.schema.BatchChange;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.MigrateInstance;
import io.tierflow.protocol.schema.ModifyInstance;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.function.Function;

/** The service tierflow.v1.Repair, which offers the command line what Zeebe's requests lack. */
public final class RepairService {
  private static final String SERVICE_NAME = "tierflow.v1.Repair";

  public static final MethodDescriptor<ModifyInstance, Response> MODIFY_INSTANCE =
      describeMethod("ModifyInstance", ModifyInstance.getDefaultInstance());
  public static final MethodDescriptor<MigrateInstance, Response> MIGRATE_INSTANCE =
      describeMethod("MigrateInstance", MigrateInstance.getDefaultInstance());

  public static final MethodDescriptor<BatchDefinition, Response> CREATE_BATCH =
      describeMethod("CreateBatch", BatchDefinition.getDefaultInstance());
  public static final MethodDescriptor<BatchChange, Response> SET_BATCH_MODE =
      describeMethod("SetBatchMode", BatchChange.getDefaultInstance());

  private RepairService() {}

  public static ServerServiceDefinition createDefinition(ClientApi api) {
    return ServerServiceDefinition.builder(SERVICE_NAME)
        .addMethod(MODIFY_INSTANCE, createHandler(api, RepairRequests::modifyInstance))
        .addMethod(MIGRATE_INSTANCE, createHandler(api, RepairRequests::migrateInstance))
        .addMethod(
            SET_BATCH_MODE,
            createHandler(
                api, change -> BatchRequests.setMode(change.getBatchKey(), change.getSetMode())))
        .addMethod(
            CREATE_BATCH,
            GrpcCalls.createHandler((definition, options, call) ->
                BatchCalls.startCall(
                        api,
                        options,
                        result -> GrpcCalls.sendResult(call, result, response -> response))
                    .createBatch(definition)))
        .build();
  }

  private static <Q> ServerCallHandler<Q, Response> createHandler(
      ClientApi api, Function<Q, Request> command) {
    return GrpcCalls.createHandler((request, options, call) ->
        api.submitCommand(
            command.apply(request),
            options,
            result -> GrpcCalls.sendResult(call, result, response -> response)));
  }

  private static <Q extends Message> MethodDescriptor<Q, Response> describeMethod(
      String name, Q prototype) {
    return MethodDescriptor.newBuilder(
            ProtoUtils.marshaller(prototype), ProtoUtils.marshaller(Response.getDefaultInstance()))
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, name))
        .build();
  }
}
