import { CHUNK_SIDE, type Chunk, type PlayerClient } from "@wildhearth/client";
import type { Layer, MapView } from "../map/map-view";
import { Surface } from "../map/surface";
import { isChunkInView, isWithinReach, REACH_BLOCKS } from "./avatar";

/** Draws the chunks that the player's own connection delivers, which are newer than the map's tiles. */
export function createViewLayer({ camera }: MapView, findClient: () => PlayerClient | undefined): Layer {
  const surfaces = new WeakMap<Chunk, Surface>();
  return {
    draw(context) {
      const client = findClient();
      if (!client?.position) return;
      for (const chunk of client.predictedView.listChunks()) {
        if (!isChunkInView(client.position, chunk.chunkX, chunk.chunkZ)) continue;
        const surface = surfaces.get(chunk) ?? Surface.fromBlocks(chunk.blocks);
        surfaces.set(chunk, surface);
        surface.draw(
          context,
          ...camera.toScreenSquare(chunk.chunkX * CHUNK_SIDE, chunk.chunkZ * CHUNK_SIDE, CHUNK_SIDE),
        );
      }
    },
  };
}

/** Draws the player, the player's reach, and the column that a click would edit. */
export function createAvatarLayer(map: MapView, findClient: () => PlayerClient | undefined): Layer {
  return {
    draw(context) {
      const client = findClient();
      const position = client?.position;
      if (!position) return;
      const center = map.camera.toScreen({ x: position.x + 0.5, z: position.z + 0.5 });
      const target = map.findHoveredColumn();
      context.strokeStyle = "#ffffff";
      context.lineWidth = 2;
      if (target && isWithinReach(client, target))
        context.strokeRect(...map.camera.toScreenSquare(target.x, target.z, 1));

      context.fillStyle = "#ff7a2f";
      context.beginPath();
      context.arc(...center, Math.max(6, 0.42 * map.camera.scale), 0, 2 * Math.PI);
      context.fill();
      context.stroke();

      context.fillStyle = "rgb(255 255 255 / 0.18)";
      for (let x = position.x - REACH_BLOCKS; x <= position.x + REACH_BLOCKS; x++) {
        for (let z = position.z - REACH_BLOCKS; z <= position.z + REACH_BLOCKS; z++) {
          if (isWithinReach(client, { x, z })) context.fillRect(...map.camera.toScreenSquare(x, z, 1));
        }
      }
    },
  };
}
