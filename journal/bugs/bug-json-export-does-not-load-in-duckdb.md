# JSON exports did not load in DuckDB

**Found by:** an independent test of the manual.

**How it showed:** An envelope after 21,000 entries without one gave `unknown key "envelope"`. The reference `INV-2027-1` after 21,000 UETRs gave "Could not convert string to UUID". A column of UETRs alone silently became lower case.

**Cause:** The manual's query let DuckDB guess the schema from the first 20,480 rows.

**Fix:** The manual's queries state the types, for CSV too. The output is unchanged.

**Rejected:** `"envelope":null` or `"envelope":{}` in every row. With DuckDB 2.0.1, either lets the first file load, with a column of another type. The second file still fails, because DuckDB retypes
a reference by its text, which belongs to the member. So a load without types stays wrong, and programs that test for the field would break.

**Cost:** None.

**Test:** `test_the_documented_queries_load_rows_that_differ_from_the_sample` runs the manual's SQL.
