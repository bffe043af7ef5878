// Completes the jobs of shipment.bpmn. ZEEBE_GRPC_ADDRESS names any node.
const { Camunda8 } = require('@camunda8/sdk');

const client = new Camunda8({
  ZEEBE_GRPC_ADDRESS: process.env.ZEEBE_GRPC_ADDRESS ?? 'grpc://127.0.0.1:26500',
  CAMUNDA_AUTH_STRATEGY: 'NONE',
}).getZeebeGrpcApiClient();

const handlers = {
  'book-carrier': ({ shipmentId }) => ({ trackingNumber: `T-${shipmentId}` }),
  'notify-customer': () => ({ customerNotified: true }),
  'send-invoice': ({ weightKg }) => ({ amount: 5 + 2 * weightKg }),
};

for (const [taskType, computeResult] of Object.entries(handlers)) {
  client.createWorker({
    taskType,
    taskHandler: (job) => {
      console.log(`${taskType} for shipment ${job.variables.shipmentId}`);
      return job.complete(computeResult(job.variables));
    },
  });
}
