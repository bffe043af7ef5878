// Prints the total and the size of two pages of each search, through both REST clients of the SDK.
// Arguments: the directory that has node_modules, the address of the server, and optionally further conditions by search name, as JSON.
const [directory, address, conditionsJson = '{}'] = process.argv.slice(2);
const conditionsByName = JSON.parse(conditionsJson);
const { Camunda8 } = require(require.resolve('@camunda8/sdk', { paths: [directory] }));

const camunda = new Camunda8({ ZEEBE_REST_ADDRESS: address, CAMUNDA_AUTH_STRATEGY: 'NONE', CAMUNDA_LOG_LEVEL: 'none' });

/**
 * @param {string} name
 * @param {(request: object) => Promise<{items: object[], page: {totalItems: number, endCursor: string}}>} search
 * @param {{filter: object, sort?: object[]}} request
 */
async function printPages(name, search, request) {
  const filter = { ...request.filter, ...conditionsByName[name] };
  const first = await search({ ...request, filter, page: { limit: 1 } });
  const second = await search({ ...request, filter, page: { limit: 1000, after: first.page.endCursor } });
  console.log(name, first.page.totalItems, first.items.length + second.items.length);
}

async function runSearches() {
  const clients = [camunda.getCamundaRestClient(), camunda.getOrchestrationClusterApiClientLoose()];
  const options = { consistency: { waitUpToMs: 0 } };
  for (const client of clients) {
    await printPages('PROCESS_INSTANCE', (request) => client.searchProcessInstances(request, options), {
      filter: { state: 'ACTIVE' },
      sort: [{ field: 'startDate', order: 'DESC' }],
    });
    await printPages('ELEMENT_INSTANCE', (request) => client.searchElementInstances(request, options), { filter: { state: 'ACTIVE' } });
    await printPages('INCIDENT', (request) => client.searchIncidents(request, options), { filter: { state: 'ACTIVE' } });
    await printPages('USER_TASK', (request) => client.searchUserTasks(request, options), { filter: { state: 'CREATED' } });
    await printPages('VARIABLE', (request) => client.searchVariables(request, options), { filter: { name: 'weight' } });
  }
}

runSearches().then(() => process.exit(0));
