import { MAX_LAYER_COUNT } from './protocol.js';

/** @typedef {{maxLayer?: number, audio?: boolean, events?: boolean, acceptsReordering?: boolean}} CapabilityOptions */

/** Returns the fields of Subscribe that say what the viewer takes. @param {CapabilityOptions} options */
export function describeCapabilities({ maxLayer = MAX_LAYER_COUNT - 1, audio, events, acceptsReordering }) {
  const tracks = ['video', ...audio ? ['audio'] : [], ...events ? ['events'] : []];
  return {
    base_layer_only: maxLayer === 0, accepts_rebalancing: true, ...(maxLayer !== 1 && { layer_count: MAX_LAYER_COUNT }),
    ...(tracks.length > 1 && { tracks }), ...(acceptsReordering && { accepts_reordering: true }),
  };
}
