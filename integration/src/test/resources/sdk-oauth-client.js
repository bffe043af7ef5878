// Publishes one message over gRPC and one over REST, with the settings from the environment.
const { Camunda8 } = require('@camunda8/sdk');

async function main() {
  const camunda = new Camunda8();
  const message = { name: 'scanned', correlationKey: 'a', timeToLive: 0 };
  console.log('gRPC', await camunda.getZeebeGrpcApiClient().publishMessage(message));
  console.log('REST', await camunda.getCamundaRestClient().publishMessage(message));
}

main().then(() => process.exit(0), (error) => {
  console.error(error);
  process.exit(1);
});
