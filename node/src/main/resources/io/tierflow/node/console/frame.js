// Draws what diagram.js sends. The node puts this script into frame.html, after the libraries.

const MARGIN_PIXELS = 44;
const MAX_FIT_SCALE = 1.15;
const MARKERS = ['visited', 'taken', 'active', 'failed', 'chosen'];
const PREFIX_BY_COUNT = { active: '', incidents: '! ', completed: '✓ ', canceled: '✕ ' };

const viewer = new BpmnJS({ container: '#canvas', bpmnRenderer: { defaultStrokeColor: '#39445a' } });
const countFormat = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });

function fitDiagram() {
  const canvas = viewer.get('canvas');
  canvas.resized();
  const { inner, outer } = canvas.viewbox(false);
  const scale = Math.min(MAX_FIT_SCALE,
    (outer.width - 2 * MARGIN_PIXELS) / inner.width, (outer.height - 2 * MARGIN_PIXELS) / inner.height);
  if (!(scale > 0)) return;
  const [width, height] = [outer.width / scale, outer.height / scale];
  canvas.viewbox({ x: inner.x + (inner.width - width) / 2, y: inner.y + (inner.height - height) / 2, width, height });
}

/** @param {import('./models.js').Model} model */
async function importModel({ xml, hasDiagram, nodes }) {
  await viewer.importXML(hasDiagram ? xml : await BpmnAutoLayout.layoutProcess(xml));
  const { diagrams } = viewer.getDefinitions();
  const diagram = diagrams.find(({ plane }) => plane.planeElement?.some(shape => nodes.has(shape.bpmnElement?.id)));
  if (diagram !== diagrams[0]) await viewer.open(diagram);
  document.getElementById('message').textContent = hasDiagram ? '' : 'The model has no diagram, so this layout is automatic';
  fitDiagram();
}

/** @type {(counts: import('./diagram.js').ElementCounts, names: string[]) => HTMLElement} */
function createCounts(counts, names) {
  const overlay = Object.assign(document.createElement('div'), { className: 'counts' });
  overlay.append(...names.map(name => Object.assign(document.createElement('span'), {
    className: `${name}-count`,
    textContent: PREFIX_BY_COUNT[name] + (counts[name] < 10_000 ? counts[name].toLocaleString('en') : countFormat.format(counts[name])),
  })));
  return overlay;
}

/** @param {import('./diagram.js').Marks} marks */
function showMarks({ counts, flowIds = [], showsPath, selectedId }) {
  const [canvas, registry, overlays] = ['canvas', 'elementRegistry', 'overlays'].map(name => viewer.get(name));
  const addMarker = (id, marker) => registry.get(id) && canvas.addMarker(id, marker);
  overlays.remove({ type: 'counts' });
  registry.forEach(element => MARKERS.forEach(marker => canvas.removeMarker(element, marker)));
  for (const item of counts.filter(({ elementId }) => registry.get(elementId))) {
    if (showsPath) addMarker(item.elementId, 'visited');
    if (item.active > 0) addMarker(item.elementId, 'active');
    if (item.incidents > 0) addMarker(item.elementId, 'failed');
    // On a path, the colour already says that an element has completed once.
    const names = Object.keys(PREFIX_BY_COUNT).filter(name => item[name] > (showsPath && name === 'completed' ? 1 : 0));
    overlays.add(item.elementId, 'counts', { position: { top: -16, left: -8 }, html: createCounts(item, names), scale: { min: 0.75 } });
  }
  flowIds.forEach(id => addMarker(id, 'taken'));
  if (selectedId) addMarker(selectedId, 'chosen');
}

addEventListener('message', ({ source, ports: [port] }) => {
  if (source !== parent) return;
  let drawing = Promise.resolve();
  port.onmessage = ({ data: { model, marks } }) => {
    drawing = drawing.then(() => model && importModel(model)).then(() => showMarks(marks)).catch(error => {
      viewer.clear();
      document.getElementById('message').textContent = `The diagram cannot be drawn: ${error.message}`;
    });
  };
  viewer.on('element.click', ({ element: { businessObject } }) =>
    port.postMessage(businessObject?.$instanceOf('bpmn:FlowNode') ? businessObject.id : null));
});
addEventListener('resize', fitDiagram);
// Without Ctrl, the wheel scrolls the page around the frame.
addEventListener('wheel', event => event.ctrlKey || event.stopPropagation(), { capture: true });
viewer.on('root.set', () => requestAnimationFrame(fitDiagram));
document.getElementById('zoom-in').onclick = () => viewer.get('zoomScroll').stepZoom(1);
document.getElementById('zoom-out').onclick = () => viewer.get('zoomScroll').stepZoom(-1);
document.getElementById('zoom-fit').onclick = fitDiagram;
