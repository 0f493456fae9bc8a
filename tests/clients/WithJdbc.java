import java.math.BigDecimal;
import java.net.URI;
import java.sql.*;
import java.time.LocalDate;
import java.util.*;

/** The PostgreSQL JDBC driver against the database at the URL given. It passes on PostgreSQL too. */
public class WithJdbc {
    static final int ROWS = 1000;
    static final LocalDate DAY = LocalDate.of(2026, 12, 31);

    public static void main(String[] arguments) throws Exception {
        URI url = new URI(arguments[0]);
        String address = "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath();
        try (Connection connection = DriverManager.getConnection(address, url.getUserInfo(), "")) {
            connection.createStatement().execute("""
                CREATE TABLE stock (store int, sku bigint, name varchar(40) NOT NULL, price numeric(12,2),
                    counted date, seen timestamp, on_hand int DEFAULT 0, PRIMARY KEY (store, sku));
                CREATE VIEW cheap AS SELECT sku FROM stock WHERE price < 2""");
            metadata(connection.getMetaData());
            connection.setAutoCommit(false);
            batches(connection);
            fetchSize(connection);
        }
    }

    static void metadata(DatabaseMetaData database) throws SQLException {
        expect(true, rows(database.getSchemas(), "TABLE_SCHEM").contains("public"));
        expect(true, rows(database.getCatalogs(), "TABLE_CAT").contains(database.getConnection().getCatalog()));
        expect(true, rows(database.getTypeInfo(), "TYPE_NAME").contains("timestamptz"));
        expect("public", database.getConnection().getSchema());
        expect(true, database.getSQLKeywords().contains("ilike"));
        expect(63, database.getMaxColumnNameLength());
        expect(List.of("stock TABLE", "cheap VIEW"),
            rows(database.getTables(null, "public", "%", new String[] {"TABLE", "VIEW"}), "TABLE_NAME", "TABLE_TYPE"));
        expect(
            List.of("store int4 10 NO null", "sku int8 19 NO null", "name varchar 40 NO null",
                "price numeric 12 YES null", "counted date 13 YES null", "seen timestamp 29 YES null",
                "on_hand int4 10 YES 0"),
            rows(database.getColumns(null, "public", "stock", "%"),
                "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "IS_NULLABLE", "COLUMN_DEF"));
        expect(List.of("store 1 stock_pkey", "sku 2 stock_pkey"),
            rows(database.getPrimaryKeys(null, "public", "stock"), "COLUMN_NAME", "KEY_SEQ", "PK_NAME"));
        expect(List.of("stock_pkey store", "stock_pkey sku"),
            rows(database.getIndexInfo(null, "public", "stock", false, true), "INDEX_NAME", "COLUMN_NAME"));
        expect(List.of(), rows(database.getImportedKeys(null, "public", "stock"), "FK_NAME"));
        expect(List.of(), rows(database.getFunctions(null, "public", "%"), "FUNCTION_NAME"));
        expect(List.of(), rows(database.getProcedures(null, "public", "%"), "PROCEDURE_NAME"));
    }

    static void batches(Connection connection) throws SQLException {
        PreparedStatement insert = connection.prepareStatement("INSERT INTO stock VALUES (1, ?, ?, ?, ?, ?)");
        for (int sku = 0; sku < ROWS; sku++) {
            insert.setLong(1, sku);
            insert.setString(2, "item " + sku);
            insert.setBigDecimal(3, BigDecimal.valueOf(sku, 2));
            insert.setObject(4, DAY);
            insert.setTimestamp(5, Timestamp.valueOf(DAY.atStartOfDay()));
            insert.addBatch();
        }
        expect(ROWS, Arrays.stream(insert.executeBatch()).sum());
        connection.commit();

        Savepoint before = connection.setSavepoint();
        try {
            insert.executeUpdate();
            throw new AssertionError("a duplicate key was accepted");
        } catch (SQLException refusal) {
            expect("23505", refusal.getSQLState());
            connection.rollback(before);
        }
    }

    /** Run often enough for the driver to prepare it on the server and turn to the binary format. */
    static void fetchSize(Connection connection) throws SQLException {
        PreparedStatement query = connection.prepareStatement("SELECT * FROM stock WHERE sku >= ? ORDER BY sku");
        query.setFetchSize(64);
        for (int first = 0; first < 8; first++) {
            query.setInt(1, first);
            ResultSet result = query.executeQuery();
            expect("numeric", result.getMetaData().getColumnTypeName(4));
            expect(2, result.getMetaData().getScale(4));
            for (long sku = first; sku < ROWS; sku++) {
                expect(true, result.next());
                expect(BigDecimal.valueOf(sku, 2), result.getBigDecimal("price"));
                expect(DAY, result.getObject("counted", LocalDate.class));
                expect(DAY.atStartOfDay(), result.getTimestamp("seen").toLocalDateTime());
            }
            expect(false, result.next());
        }
        connection.commit();
    }

    static List<String> rows(ResultSet result, String... columns) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringJoiner row = new StringJoiner(" ");
            for (String column : columns) {
                row.add(result.getString(column));
            }
            rows.add(row.toString());
        }
        return rows;
    }

    static void expect(Object expected, Object found) {
        if (!expected.equals(found)) {
            throw new AssertionError("expected " + expected + " but found " + found);
        }
    }
}
