package io.tierflow.gateway.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.StringValue;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.protobuf.ProtoUtils;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.rest.BatchRoutes;
import io.tierflow.gateway.rest.IndexQueries;
import io.tierflow.gateway.rest.JsonQuery;
import io.tierflow.gateway.rest.MessageSearch;
import io.tierflow.gateway.rest.RestQueries;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.protocol.schema.SearchQuery.Entity;
import java.util.function.Function;

/** The service tierflow.v1.Query: the REST queries, for clients that have only a gRPC address. */
public final class QueryService {
  private static final String SERVICE_NAME = "tierflow.v1.Query";

  private QueryService() {}

  public static ServerServiceDefinition createDefinition(ClientApi api) {
    return ServerServiceDefinition.builder(SERVICE_NAME)
        .addMethod(
            createMethod(
                api,
                "GetInstance",
                key -> RestQueries.getInstance(Checks.parseLong("The key", key))))
        .addMethod(
            createMethod(
                api, "SearchInstances", body -> RestQueries.searchInstances(body.getBytes(UTF_8))))
        .addMethod(
            createMethod(
                api, "SearchIncidents", body -> RestQueries.searchIncidents(body.getBytes(UTF_8))))
        .addMethod(
            createMethod(
                api, "SearchMessages", body -> MessageSearch.parseSearch(body.getBytes(UTF_8))))
        .addMethod(createSearchMethod(api, "SearchElements", Entity.ELEMENT_INSTANCE))
        .addMethod(createSearchMethod(api, "SearchOperations", Entity.OPERATION))
        .addMethod(
            createMethod(
                api, "GetBatch", key -> BatchRoutes.getBatch(Checks.parseLong("The key", key))))
        .addMethod(
            createMethod(
                api, "SearchBatches", body -> BatchRoutes.searchBatches(body.getBytes(UTF_8))))
        .addMethod(
            createMethod(
                api, "SearchBatchItems", body -> BatchRoutes.searchItems(body.getBytes(UTF_8))))
        .build();
  }

  private static ServerMethodDefinition<StringValue, StringValue> createSearchMethod(
      ClientApi api, String name, Entity entity) {
    return createMethod(api, name, body -> IndexQueries.searchIndex(entity, body.getBytes(UTF_8)));
  }

  private static ServerMethodDefinition<StringValue, StringValue> createMethod(
      ClientApi api, String name, Function<String, JsonQuery> parser) {
    var marshaller = ProtoUtils.marshaller(StringValue.getDefaultInstance());
    return ServerMethodDefinition.create(
        MethodDescriptor.newBuilder(marshaller, marshaller)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, name))
            .build(),
        GrpcCalls.createHandler((request, options, call) -> {
          JsonQuery query = parser.apply(request.getValue());
          query.submitQuery(
              api,
              options,
              result ->
                  GrpcCalls.sendResult(
                      call, result, query.view().andThen(view -> StringValue.of(view.toString()))));
        }));
  }
}
