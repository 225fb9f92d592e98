import { clamp } from "./camera";
import type { EntityTracker } from "./entity-tracker";
import type { Layer, MapView } from "./map-view";
import { getDistinctColor } from "./overlays";

/** Draws an entity with a container as a square and any other as a diamond, in the color of its type. */
export function createEntityLayer(map: MapView, tracker: EntityTracker): Layer {
  const { camera } = map;
  const getRadius = () => clamp(3 + 0.4 * camera.scale, 3, 10);
  return {
    draw(context) {
      const nowMillis = performance.now();
      const entities = tracker.locateEntities(nowMillis);
      const radius = getRadius();
      context.strokeStyle = "rgb(14 18 24 / 0.85)";
      context.lineWidth = radius / 4;
      for (const located of entities) {
        const [x, y] = camera.toScreen(located);
        context.fillStyle = getDistinctColor(located.entity.type);
        context.beginPath();
        if (located.entity.hasContainer) {
          context.rect(x - 0.7 * radius, y - 0.7 * radius, 1.4 * radius, 1.4 * radius);
        } else {
          context.moveTo(x - radius, y);
          context.lineTo(x, y - radius);
          context.lineTo(x + radius, y);
          context.lineTo(x, y + radius);
          context.closePath();
        }
        context.fill();
        context.stroke();
      }
      if (tracker.hasMovement(nowMillis)) map.requestDraw();
    },
    describePoint(point) {
      const maxDistance = Math.max(0.75, getRadius() / camera.scale);
      return tracker
        .locateEntities(performance.now())
        .filter(({ x, z }) => Math.hypot(x - point.x - 0.5, z - point.z - 0.5) <= maxDistance)
        .slice(0, 3)
        .map(
          ({ entity }) =>
            `entity ${entity.id}, type ${entity.type}${entity.ownerId === "0" ? "" : `, owner ${entity.ownerId}`}`,
        );
    },
  };
}
