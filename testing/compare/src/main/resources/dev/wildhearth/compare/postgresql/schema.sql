CREATE TABLE chunks (
  id int PRIMARY KEY,
  item_count int NOT NULL,
  version bigint NOT NULL,
  data bytea NOT NULL
) WITH (fillfactor = 70);

-- The changes that a later edit of the same batch overwrites. It has no index.
CREATE TABLE overwritten_changes (chunk_id int, item_delta int, data bytea);

-- Applies one edit. chunk_ids is ascending, which prevents deadlocks.
CREATE FUNCTION apply_edit(chunk_ids int[], item_deltas int[], payload bytea) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  FOR i IN 1..cardinality(chunk_ids) LOOP
    UPDATE chunks SET version = version + 1, item_count = item_count + item_deltas[i], data = payload
    WHERE id = chunk_ids[i] AND item_count + item_deltas[i] >= 0;
    IF NOT FOUND THEN
      RAISE 'too few items: chunk_id=%', chunk_ids[i];
    END IF;
  END LOOP;
END $$;

-- Applies many edits with one update for each distinct chunk. The arrays have one element for each changed chunk of
-- each edit, and offsets locates the edit's data in payloads. All other work precedes the first row lock.
CREATE FUNCTION apply_batch(
  chunk_ids int[], item_deltas int[], offsets int[], payloads bytea, data_bytes int, saves_overwritten boolean
) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  summary record;
  updated_count int;
BEGIN
  WITH changes AS (
    SELECT *, sum(item_delta) OVER history AS running_delta, lead(true, 1, false) OVER history AS is_overwritten
    FROM unnest(chunk_ids, item_deltas, offsets) AS change(chunk_id, item_delta, data_offset)
    WINDOW history AS (PARTITION BY chunk_id ORDER BY data_offset ROWS UNBOUNDED PRECEDING)
  ), saved AS (
    INSERT INTO overwritten_changes
    SELECT chunk_id, item_delta, substr(payloads, data_offset + 1, data_bytes)
    FROM changes WHERE saves_overwritten AND is_overwritten
  ), totals AS (
    SELECT chunk_id, count(*) AS edit_count, sum(item_delta) AS item_delta, min(running_delta) AS min_delta,
      max(data_offset) AS data_offset
    FROM changes GROUP BY chunk_id ORDER BY chunk_id
  )
  SELECT array_agg(chunk_id) AS ids, array_agg(edit_count) AS edit_counts, array_agg(item_delta) AS deltas,
    array_agg(min_delta) AS min_deltas, array_agg(data_offset) AS last_offsets
  INTO summary FROM totals;

  UPDATE chunks
  SET version = version + edit_count, item_count = item_count + item_delta,
    data = substr(payloads, data_offset + 1, data_bytes)
  FROM unnest(summary.ids, summary.edit_counts, summary.deltas, summary.min_deltas, summary.last_offsets)
    AS total(chunk_id, edit_count, item_delta, min_delta, data_offset)
  WHERE id = chunk_id AND item_count + min_delta >= 0;

  GET DIAGNOSTICS updated_count = ROW_COUNT;
  IF updated_count <> cardinality(summary.ids) THEN
    RAISE 'too few items: updated_count=% chunk_count=%', updated_count, cardinality(summary.ids);
  END IF;
END $$;

-- Early release: an asynchronous commit frees the row locks. The caller then waits for the synchronous commit of a
-- later log record, so its answer still implies that the edit is on two disks.
CREATE PROCEDURE apply_edit_releasing_early(int[], int[], bytea) LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL synchronous_commit = off;
  PERFORM apply_edit($1, $2, $3);
  COMMIT;
  PERFORM pg_logical_emit_message(true, '', '');
END $$;

CREATE PROCEDURE apply_batch_releasing_early(int[], int[], int[], bytea, int, boolean) LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL synchronous_commit = off;
  PERFORM apply_batch($1, $2, $3, $4, $5, $6);
  COMMIT;
  PERFORM pg_logical_emit_message(true, '', '');
END $$;
