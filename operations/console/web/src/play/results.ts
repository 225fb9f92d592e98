import type { EditResult } from "@wildhearth/client";

/** Describes a failed edit for a player, without the `name=value` details of the server's reason. */
export function describeFailure({ status, reason }: EditResult): string {
  if (status === "unknown") return "you left before the answer, so it may or may not be saved";
  if (status === "notSent") return "not sent, and nothing changed";
  if (status === "expired") return "it took too long, and nothing changed";
  return `refused (${reason.replace(/:? \w+=.*/s, "")})`;
}
